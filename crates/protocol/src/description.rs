//! The transfer of a deployment's description, which holds its settings and its tokenizer, from a worker
//! to a gateway.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Tokens that follow a part on its connection wait for about 1 ms at 1 Gbit/s.
const MAX_PART_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct EncodedDescription {
    pub bytes: Bytes,
    /// As in [`crate::Message::PromptFormat`]. `None` if only gateways have the tokenizer.
    pub prompt_format: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DescriptionPart {
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

impl DescriptionPart {
    /// Returns the part of `description` that starts at `offset`.
    pub fn new(description: &Bytes, offset: usize) -> Self {
        let offset = offset.min(description.len());
        let end = description.len().min(offset + MAX_PART_BYTES);
        Self {
            offset,
            bytes: description.slice(offset..end),
            is_last: end == description.len(),
        }
    }
}
