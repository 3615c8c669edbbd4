//! Block payloads and their checksums.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::BlockKey;

/// A pool client's tiny value counts as this size, so that the capacity bounds its bookkeeping too.
/// It is odd, so it is never the size of a model block.
const MIN_VALUE_CHARGE_BYTES: u64 = 255;

/// What a store holds for one key. Clones share the bytes.
pub trait Payload: Clone + Send + 'static {
    /// Returns the bytes that count against capacities and rates. `block_bytes` is the size of
    /// a model block, for payloads that do not carry their own size.
    fn get_byte_count(&self, block_bytes: u64) -> u64;
}

/// Immutable bytes with the checksum that their producer computed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    #[serde(rename = "b")]
    pub bytes: Bytes,
    #[serde(rename = "c")]
    pub checksum: u64,
}

impl Block {
    pub fn seal(key: BlockKey, bytes: Bytes) -> Self {
        Self {
            checksum: compute_checksum(key, &bytes),
            bytes,
        }
    }

    /// Returns whether these are the whole, unchanged bytes that were sealed for `key`.
    pub fn verify_checksum(&self, key: BlockKey) -> bool {
        self.checksum == compute_checksum(key, &self.bytes)
    }
}

impl Payload for Block {
    #[inline]
    fn get_byte_count(&self, block_bytes: u64) -> u64 {
        match self.bytes.len() as u64 {
            length if length == block_bytes => length,
            length => length.max(MIN_VALUE_CHARGE_BYTES),
        }
    }
}

/// A zero-sized payload for simulations of large fleets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlaceholderBlock;

impl Payload for PlaceholderBlock {
    #[inline]
    fn get_byte_count(&self, block_bytes: u64) -> u64 {
        block_bytes
    }
}

/// Returns a checksum of `bytes` that is bound to `key`.
pub fn compute_checksum(key: BlockKey, bytes: &[u8]) -> u64 {
    bind_hash(key, XxHash3_64::oneshot(bytes))
}

fn bind_hash(key: BlockKey, content_hash: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(content_hash, &key.0)
}

/// [`compute_checksum`] in pieces, so that each piece is hashed while it is in the CPU's cache.
#[derive(Default)]
pub struct ChecksumHasher(XxHash3_64);

impl ChecksumHasher {
    pub fn update(&mut self, bytes: &[u8]) {
        std::hash::Hasher::write(&mut self.0, bytes);
    }

    pub fn finish(&self, key: BlockKey) -> u64 {
        bind_hash(key, std::hash::Hasher::finish(&self.0))
    }
}
