//! The ids of the events of a completion or chat stream. An id has all that any gateway needs, besides the
//! repeated request, to continue after its event.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use kvfleet_protocol::{DeploymentId, RequestId, StreamPosition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The encoded size of a [`StreamPosition`].
const POSITION_BYTES: usize = 12;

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

/// Written as the origin and each position in Base64, joined by dots.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct EventId {
    pub origin: StreamOrigin,
    /// The tokens of each choice up to and including this event.
    pub positions: SmallVec<[StreamPosition; 1]>,
}

impl EventId {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let mut parts = text
            .split(|&byte| byte == b'.')
            .map(|part| URL_SAFE_NO_PAD.decode(part).ok());
        let origin = rmp_serde::from_slice(&parts.next()??).ok()?;
        let parse_position = |bytes: Option<Vec<u8>>| {
            let (count, hash) = bytes.as_ref()?.split_first_chunk()?;
            Some(StreamPosition {
                token_count: u32::from_be_bytes(*count),
                hash: u64::from_be_bytes(hash.try_into().ok()?),
            })
        };
        Some(Self {
            origin,
            positions: parts.map(parse_position).collect::<Option<_>>()?,
        })
    }
}

/// Writes the ids of a stream. A resumed stream is decoded again from its first token, and this tells the
/// events that its client has from the new ones.
pub(super) struct EventIdWriter {
    encoded_origin: Box<str>,
    /// For each choice, the tokens that were decoded and those that the client has.
    choices: SmallVec<[(StreamPosition, StreamPosition); 1]>,
    /// The answer does not start with the client's tokens, so no event may be written.
    pub has_diverged: bool,
}

impl EventIdWriter {
    pub fn new(last_id: EventId) -> Self {
        let origin = rmp_serde::to_vec(&last_id.origin).expect("the fields are plain data");
        Self {
            encoded_origin: URL_SAFE_NO_PAD.encode(origin).into(),
            choices: (last_id.positions.into_iter())
                .map(|sent| (StreamPosition::default(), sent))
                .collect(),
            has_diverged: false,
        }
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
