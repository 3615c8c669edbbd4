//! The ids of the events of a completion or chat stream. An id has all that any gateway needs, besides the
//! repeated request, to continue after its event.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use kvfleet_protocol::{DeploymentId, RequestId, StreamPosition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::clock::LocalTime;

/// The encoded size of a [`StreamPosition`].
const POSITION_BYTES: usize = 12;
/// The position after the only event of a choice without tokens.
const EMPTY_END: StreamPosition = StreamPosition {
    token_count: 0,
    hash: 1,
};

/// What all ids of one stream have in common. A client can forge it, so it grants nothing that a new request
/// of the same tenant could not ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamOrigin {
    /// With the tenant, it gives the keys of the leases.
    pub secret: u64,
    /// The `id` and the `created` of the chunks.
    pub request_id: RequestId,
    pub created_at: u64,
    /// From `created_at`.
    pub deadline_after_ms: u64,
    pub deployment: DeploymentId,
    /// See [`crate::requests::Resumption::WithToken`].
    pub cache_epoch: Option<u64>,
    /// Detects a repeated request that differs from the first.
    pub request_checksum: u32,
}

/// Follows the origin, where gateways of 0.5.0 skip it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OriginExtension {
    pub is_flex: bool,
    pub choice_count: u32,
    /// A regenerated answer hits its own first prefill, so it reports at most this count.
    pub cached_tokens: u32,
    /// The time that the chat template has read, from [`StreamOrigin::created_at`].
    pub template_time_after_ms: i64,
    pub utc_offset_seconds: i32,
}

/// Written as the origin with its extension, and each position, in Base64 and joined by dots.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct EventId {
    pub origin: StreamOrigin,
    /// Absent in an id of 0.5.0.
    pub extension: Option<OriginExtension>,
    /// The tokens of each choice up to and including this event.
    pub positions: SmallVec<[StreamPosition; 1]>,
}

impl EventId {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let mut parts = text
            .split(|&byte| byte == b'.')
            .map(|part| URL_SAFE_NO_PAD.decode(part).ok());
        let first_part = parts.next()??;
        let mut reader = first_part.as_slice();
        let origin = rmp_serde::from_read(&mut reader).ok()?;
        let extension = match reader {
            [] => None,
            _ => Some(rmp_serde::from_slice(reader).ok()?),
        };
        let parse_position = |bytes: Option<Vec<u8>>| {
            let (count, hash) = bytes.as_ref()?.split_first_chunk()?;
            Some(StreamPosition {
                token_count: u32::from_be_bytes(*count),
                hash: u64::from_be_bytes(hash.try_into().ok()?),
            })
        };
        Some(Self {
            origin,
            extension,
            positions: parts.map(parse_position).collect::<Option<_>>()?,
        })
    }

    pub fn get_template_time(&self) -> LocalTime {
        let created_at_ms = (self.origin.created_at as i64).saturating_mul(1000);
        match self.extension {
            Some(extension) => LocalTime {
                unix_milliseconds: created_at_ms.saturating_add(extension.template_time_after_ms),
                utc_offset_seconds: extension.utc_offset_seconds,
            },
            None => LocalTime::from_unix_milliseconds(created_at_ms),
        }
    }
}

fn encode_origin(origin: &StreamOrigin, extension: Option<&OriginExtension>) -> Box<str> {
    let mut bytes = rmp_serde::to_vec(origin).expect("the fields are plain data");
    if let Some(extension) = extension {
        rmp_serde::encode::write(&mut bytes, extension).expect("the fields are plain data");
    }
    URL_SAFE_NO_PAD.encode(bytes).into()
}

/// Writes the ids of a stream. A resumed stream is decoded again from its first token, and this tells the
/// events that its client has from the new ones.
pub(super) struct EventIdWriter {
    origin: StreamOrigin,
    extension: Option<OriginExtension>,
    /// Of `origin` and `extension`.
    encoded_origin: Box<str>,
    /// For each choice, the tokens that were decoded and those that the client has.
    choices: SmallVec<[(StreamPosition, StreamPosition); 1]>,
    /// The answer does not start with the client's tokens, so no event may be written.
    pub has_diverged: bool,
}

impl EventIdWriter {
    pub fn new(last_id: EventId) -> Self {
        Self {
            origin: last_id.origin,
            extension: last_id.extension,
            encoded_origin: encode_origin(&last_id.origin, last_id.extension.as_ref()),
            choices: (last_id.positions.into_iter())
                .map(|sent| (StreamPosition::default(), sent))
                .collect(),
            has_diverged: false,
        }
    }

    /// Later ids have the least `cached_tokens` of all calls.
    pub fn record_cached_tokens(&mut self, cached_tokens: u32) {
        if let Some(extension) = &mut self.extension
            && cached_tokens < extension.cached_tokens
        {
            extension.cached_tokens = cached_tokens;
            self.encoded_origin = encode_origin(&self.origin, Some(extension));
        }
    }

    /// Returns the client's tokens over all choices. A forged id can have any counts.
    pub fn count_sent_tokens(&self) -> u32 {
        (self.choices.iter()).fold(0, |sum, (_, sent)| sum.saturating_add(sent.token_count))
    }

    /// Returns how many of the choice's next tokens the client has.
    pub fn count_replayed_tokens(&self, choice_index: usize) -> usize {
        let (decoded, sent) = self.choices[choice_index];
        sent.token_count.saturating_sub(decoded.token_count) as usize
    }

    /// Returns the position after the event of `tokens` if that event is new. The client must have all
    /// of `tokens` or none.
    pub fn advance_choice(
        &mut self,
        choice_index: usize,
        tokens: &[u32],
        is_end: bool,
    ) -> Option<StreamPosition> {
        let replayed_count = self.count_replayed_tokens(choice_index);
        let (decoded, sent) = &mut self.choices[choice_index];
        decoded.append_tokens(tokens);
        if is_end && decoded.token_count == 0 && replayed_count == 0 {
            return (*sent != EMPTY_END && !self.has_diverged).then_some(EMPTY_END);
        }
        if replayed_count > 0 && (is_end || replayed_count == tokens.len()) {
            self.has_diverged |= decoded != sent;
        }
        (replayed_count == 0 && !self.has_diverged).then_some(*decoded)
    }

    /// Appends the `id` line of an event that takes the choice to `position`.
    pub fn write_id(
        &mut self,
        choice_index: usize,
        position: StreamPosition,
        output: &mut Vec<u8>,
    ) {
        self.choices[choice_index].1 = position;
        output.extend_from_slice(b"id: ");
        output.extend_from_slice(self.encoded_origin.as_bytes());
        for (_, sent) in &self.choices {
            let bytes =
                (u128::from(sent.token_count) << 96 | u128::from(sent.hash) << 32).to_be_bytes();
            let mut text = [b'.'; 1 + POSITION_BYTES / 3 * 4];
            (URL_SAFE_NO_PAD.encode_slice(&bytes[..POSITION_BYTES], &mut text[1..]))
                .expect("the text has the encoded length");
            output.extend_from_slice(&text);
        }
        output.push(b'\n');
    }
}
