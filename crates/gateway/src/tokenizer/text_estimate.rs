//! Predicts the length of a text from samples, and gives texts with a common prefix common block keys.

use kvfleet_protocol::{BlockKey, Chain, Namespace};
use twox_hash::XxHash3_128;

use super::encoder::{Encoder, RequestEncoder, TextKind};

/// Predicts the length of a text before any of it is tokenized.
pub(crate) const TYPICAL_BYTES_PER_TOKEN: usize = 4;
/// Each chunk of this length has one sample.
const CHUNK_BYTES: usize = 4 << 10;
const SAMPLE_BYTES: usize = 64;
/// The bytes before a sample that are tokenized with it, and whose tokens are subtracted. That cancels
/// the extra tokens of the words that the sample cuts.
const CONTEXT_BYTES: usize = 16;

pub(crate) struct TextEstimate {
    pub token_count: usize,
    /// Each key depends only on the namespace and the text up to the end of its block's last chunk.
    pub chain: Chain,
}

/// Stops after the chunk that exceeds `max_tokens`.
pub(super) fn estimate_text(
    encoder: &Encoder,
    mut text: &str,
    namespace: Namespace,
    block_tokens: u32,
    max_tokens: usize,
) -> TextEstimate {
    let hash_pair =
        |pair: [u128; 2]| XxHash3_128::oneshot(pair.map(u128::to_le_bytes).as_flattened());
    let mut prefix_hash = XxHash3_128::oneshot(&namespace.0);
    let mut encoder = encoder.create_request_encoder();
    let (mut token_count, mut keys) = (0, Vec::new());
    while !text.is_empty() && token_count <= max_tokens {
        let chunk;
        (chunk, text) = text.split_at(text.ceil_char_boundary(CHUNK_BYTES));
        prefix_hash = hash_pair([prefix_hash, XxHash3_128::oneshot(chunk.as_bytes())]);
        token_count += sample_token_count(&mut encoder, chunk, prefix_hash as usize)
            .unwrap_or(chunk.len() / TYPICAL_BYTES_PER_TOKEN);
        let indices = keys.len()..token_count / block_tokens as usize;
        keys.extend(
            indices.map(|index| BlockKey::from_bits(hash_pair([prefix_hash, index as u128]))),
        );
    }
    TextEstimate {
        token_count,
        chain: keys.into_iter().collect(),
    }
}

/// Extrapolates from a sample whose offset `seed` selects, so that a periodic text causes no bias.
/// Returns `None` if `chunk` is too short for a sample, or the tokenizer rejects the sample.
fn sample_token_count(encoder: &mut RequestEncoder, chunk: &str, seed: usize) -> Option<usize> {
    let offset = seed.checked_rem(chunk.len().checked_sub(CONTEXT_BYTES + SAMPLE_BYTES)?)?;
    let [context_start, start, end] = [0, CONTEXT_BYTES, CONTEXT_BYTES + SAMPLE_BYTES]
        .map(|bytes| chunk.ceil_char_boundary(offset + bytes));
    let mut count_tokens = |end| {
        let ids = encoder.encode_segment(&chunk[context_start..end], TextKind::Raw);
        ids.ok().map(|ids| ids.len())
    };
    Some(count_tokens(end)?.saturating_sub(count_tokens(start)?) * chunk.len() / (end - start))
}
