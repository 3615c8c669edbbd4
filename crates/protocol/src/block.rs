//! Block payloads and their checksums.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use zeroize::Zeroizing;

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

/// Immutable bytes, with the checksum or the authentication tags that their producer computed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Ciphertext, if the block has an `encryption`.
    #[serde(rename = "b")]
    pub bytes: Bytes,
    /// Zero for ciphertext, which therefore never passes for plaintext.
    #[serde(rename = "c")]
    pub checksum: u64,
    #[serde(skip)]
    pub encryption: Option<Arc<BlockEncryption>>,
}

/// What decrypts and authenticates one encrypted copy of a block.
#[derive(PartialEq, Eq)]
pub struct BlockEncryption {
    pub storage_key: BlockKey,
    pub length: usize,
    /// A key and a nonce base, which are erased with the block.
    pub secret: Zeroizing<[[u8; 16]; 2]>,
    /// One for each chunk.
    pub tags: Box<[[u8; 16]]>,
}

impl std::fmt::Debug for BlockEncryption {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("BlockEncryption")
            .finish_non_exhaustive()
    }
}

impl Block {
    pub fn seal(key: BlockKey, bytes: Bytes) -> Self {
        let checksum = compute_checksum(key, &bytes);
        Self::from_plaintext(bytes, checksum)
    }

    pub fn from_plaintext(bytes: Bytes, checksum: u64) -> Self {
        Self {
            bytes,
            checksum,
            encryption: None,
        }
    }

    pub fn from_ciphertext(bytes: Bytes, encryption: Arc<BlockEncryption>) -> Self {
        Self {
            bytes,
            checksum: 0,
            encryption: Some(encryption),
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
///
/// The state has the last bytes of the input. A worker zeroes the box when it is freed, whereas a
/// connection's task would keep them beyond a deletion.
#[derive(Default)]
pub struct ChecksumHasher(Box<XxHash3_64>);

impl ChecksumHasher {
    pub fn update(&mut self, bytes: &[u8]) {
        std::hash::Hasher::write(&mut self.0, bytes);
    }

    pub fn finish(&self, key: BlockKey) -> u64 {
        bind_hash(key, std::hash::Hasher::finish(&self.0))
    }
}
