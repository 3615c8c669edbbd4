//! What a gateway sends: headers, error bodies and stream chunks.

use std::time::{Duration, Instant};

use http::{HeaderMap, StatusCode};
use kvfleet_protocol::{FinishReason, RequestId};
use serde::Deserialize;
use smallvec::SmallVec;

use super::CompletionError;

/// The longest line of a stream and the longest error body.
pub(super) const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// The status line and headers of one attempt's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResponseHead {
    pub status: StatusCode,
    /// When the response reached this machine, which may be before the client read it.
    pub received_at: Instant,
    pub request_id: Option<RequestId>,
    /// Absent if the request was not admitted.
    pub admitted_after: Option<Duration>,
    /// The time from the request's arrival to its refusal, by the gateway's clock.
    pub refused_after: Option<Duration>,
    pub retry_after: Option<Duration>,
    /// The response has `x-should-retry: false`.
    pub is_retry_forbidden: bool,
}

impl ResponseHead {
    pub(super) fn new(status: StatusCode, headers: &HeaderMap, received_at: Instant) -> Self {
        let get_text = |name| headers.get(name)?.to_str().ok();
        let get_milliseconds =
            |name| Duration::try_from_secs_f64(get_text(name)?.parse::<f64>().ok()? / 1e3).ok();
        Self {
            status,
            received_at,
            request_id: get_text("x-request-id").and_then(|text| text.parse().ok()),
            admitted_after: get_milliseconds("x-admitted-after-ms"),
            refused_after: get_milliseconds("x-refused-after-ms"),
            retry_after: get_milliseconds("retry-after-ms"),
            is_retry_forbidden: get_text("x-should-retry") == Some("false"),
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(
            self.status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE
        )
    }

    pub(super) fn create_error(&self, detail: Option<ErrorDetail>) -> CompletionError {
        let message = detail.map_or_else(|| self.status.to_string(), |detail| detail.message);
        if self.is_refusal() {
            CompletionError::Refused {
                message,
                retry_after: self.retry_after,
            }
        } else if self.status.is_server_error() {
            CompletionError::Failed { message }
        } else {
            CompletionError::Invalid { message }
        }
    }
}

#[derive(Deserialize)]
pub(super) struct ErrorDetail {
    pub message: String,
}

#[derive(Deserialize)]
pub(super) struct Choice {
    pub token_ids: SmallVec<[u32; 8]>,
    pub finish_reason: Option<FinishReason>,
}

#[derive(Deserialize)]
pub(super) struct Usage {
    pub prompt_tokens_details: PromptDetails,
}

#[derive(Deserialize)]
pub(super) struct PromptDetails {
    pub cached_tokens: u32,
}

/// One stream chunk, or an error body.
#[derive(Deserialize)]
pub(super) struct Chunk {
    #[serde(default)]
    pub choices: SmallVec<[Choice; 1]>,
    pub usage: Option<Usage>,
    pub error: Option<ErrorDetail>,
}

/// Reads the `data` lines of an event stream. A gateway writes each event's JSON on one line, so
/// a stream that is cut inside a line yields nothing of that chunk.
#[derive(Default)]
pub(super) struct ChunkDecoder {
    partial_line: Vec<u8>,
    /// A gateway writes it before the `data` line.
    event_id: Vec<u8>,
}

impl ChunkDecoder {
    /// `handle_chunk` also gets the id of the chunk's event, which may be empty.
    pub fn decode_chunks(
        &mut self,
        mut bytes: &[u8],
        mut handle_chunk: impl FnMut(Chunk, &[u8]),
    ) -> anyhow::Result<()> {
        while let Some(end) = memchr::memchr(b'\n', bytes) {
            let mut line = &bytes[..end];
            if !self.partial_line.is_empty() {
                self.partial_line.extend_from_slice(line);
                line = &self.partial_line;
            }
            if let Some(data) = line.strip_prefix(b"data:").map(<[u8]>::trim_ascii)
                && data != b"[DONE]"
            {
                handle_chunk(serde_json::from_str(str::from_utf8(data)?)?, &self.event_id);
                self.event_id.clear();
            } else if let Some(id) = line.strip_prefix(b"id:") {
                id.trim_ascii().clone_into(&mut self.event_id);
            }
            self.partial_line.clear();
            bytes = &bytes[end + 1..];
        }
        self.partial_line.extend_from_slice(bytes);
        anyhow::ensure!(
            self.partial_line.len() <= MAX_MESSAGE_BYTES,
            "a stream line exceeds {MAX_MESSAGE_BYTES} bytes"
        );
        Ok(())
    }
}
