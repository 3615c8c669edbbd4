//! Encrypts a block once, with a random key of its own.
//!
//! The cipher is AEGIS-128X4 (RFC 10032) from libaegis, which is three times as fast as AES-GCM
//! (journal/encryption.md).
//!
//! A block is encrypted in chunks, so that each can be authenticated while it is in the CPU's
//! cache. As in TLS 1.3, a chunk's nonce is a secret base XOR its index. Its associated data is
//! the storage key, its index and the block's length, so a chunk is valid at only one position
//! of one block.
//!
//! The cipher runs on a scratch buffer, and `memcpy` moves chunks to and from DRAM. That is faster
//! than letting the cipher access DRAM, because `memcpy` keeps more cache misses in flight and does
//! not read the lines that it overwrites.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use aegis::aegis128x4::Aegis128X4;
use kvfleet_protocol::{Block, BlockEncryption, BlockKey};

use crate::buffer::BufferPool;
use crate::scratch::ScratchBuffer;
use crate::stack::call_and_wipe_stack;

/// A part of the wire format.
pub(crate) const CIPHER_CHUNK_BYTES: usize = 64 << 10;

/// Returns the cipher and the associated data for one chunk of a block.
fn prepare_chunk(encryption: &BlockEncryption, chunk_index: usize) -> (Aegis128X4<16>, [u8; 32]) {
    let [key, nonce_base] = &*encryption.secret;
    let nonce = u128::from_le_bytes(*nonce_base) ^ chunk_index as u128;
    let mut associated_data = [0; 32];
    associated_data[..16].copy_from_slice(&encryption.storage_key.0);
    associated_data[16..24].copy_from_slice(&(chunk_index as u64).to_le_bytes());
    associated_data[24..].copy_from_slice(&(encryption.length as u64).to_le_bytes());
    (Aegis128X4::new(key, &nonce.to_le_bytes()), associated_data)
}

/// Returns whether `chunk` was authentic. If it was not, the library fills it with zeros.
#[must_use]
pub(crate) fn decrypt_chunk(
    encryption: &BlockEncryption,
    chunk_index: usize,
    chunk: &mut [u8],
) -> bool {
    let (cipher, associated_data) = prepare_chunk(encryption, chunk_index);
    let tag = &encryption.tags[chunk_index];
    call_and_wipe_stack(|| cipher.decrypt_in_place(chunk, tag, &associated_data)).is_ok()
}

#[must_use]
pub(crate) fn verify_chunk(encryption: &BlockEncryption, chunk_index: usize, chunk: &[u8]) -> bool {
    let (cipher, associated_data) = prepare_chunk(encryption, chunk_index);
    // AEGIS verifies only while it decrypts.
    let mut scratch = ScratchBuffer::default();
    call_and_wipe_stack(|| {
        let mut decryptor = cipher.decryptor(&associated_data, scratch.get_prefix_mut(chunk.len()));
        decryptor.update(chunk).is_ok() && decryptor.finalize(&encryption.tags[chunk_index]).is_ok()
    })
}

/// Encrypts the chunks that `fill_chunk` writes into a buffer of `pool`, under a new key.
pub(crate) fn encrypt_chunks(
    storage_key: BlockKey,
    length: usize,
    pool: &BufferPool,
    mut fill_chunk: impl FnMut(usize, &mut [u8]),
) -> Block {
    let mut encryption = create_blank_encryption(storage_key, length);
    aws_lc_rs::rand::fill(encryption.secret.as_flattened_mut()).expect("cannot generate a key");
    let (mut ciphertext, mut scratch) = (pool.allocate(length), ScratchBuffer::default());
    for (index, output) in ciphertext
        .as_mut()
        .chunks_mut(CIPHER_CHUNK_BYTES)
        .enumerate()
    {
        let chunk = scratch.get_prefix_mut(output.len());
        fill_chunk(index * CIPHER_CHUNK_BYTES, chunk);
        let (cipher, associated_data) = prepare_chunk(&encryption, index);
        encryption.tags[index] =
            call_and_wipe_stack(|| cipher.encrypt_in_place(chunk, &associated_data));
        output.copy_from_slice(chunk);
    }
    Block::from_ciphertext(ciphertext.freeze(), Arc::new(encryption))
}

/// Returns zeros for the secret and for each tag of a block of `length` bytes.
pub(crate) fn create_blank_encryption(storage_key: BlockKey, length: usize) -> BlockEncryption {
    BlockEncryption {
        storage_key,
        length,
        secret: Default::default(),
        tags: vec![Default::default(); length.div_ceil(CIPHER_CHUNK_BYTES)].into(),
    }
}

/// Encrypts the concatenation of `segments` into a buffer of `pool`.
pub(crate) fn encrypt_segments(
    storage_key: BlockKey,
    segments: &[&[u8]],
    pool: &BufferPool,
) -> Block {
    let length = segments.iter().map(|segment| segment.len()).sum();
    let (mut current, mut later): (&[u8], _) = (&[], segments.iter());
    encrypt_chunks(storage_key, length, pool, |_, mut chunk| {
        while !chunk.is_empty() {
            match current.read(chunk).expect("a slice is readable") {
                0 => current = later.next().expect("the segments have `length` bytes"),
                byte_count => chunk = &mut chunk[byte_count..],
            }
        }
    })
}

/// Yields the plaintext of a stored block, whether or not it is encrypted.
pub struct PlaintextReader<'a> {
    bytes: &'a [u8],
    unread: Range<usize>,
    decryption: Option<(&'a BlockEncryption, ScratchBuffer)>,
}

impl<'a> PlaintextReader<'a> {
    /// Reads the bytes `range` of `block`.
    pub fn new(block: &'a Block, range: Range<usize>) -> Self {
        let decryption =
            (block.encryption.as_deref()).map(|encryption| (encryption, ScratchBuffer::default()));
        Self {
            bytes: &block.bytes,
            unread: range,
            decryption,
        }
    }

    /// Returns the next bytes, or `None` at the end.
    ///
    /// # Panics
    ///
    /// If the ciphertext has changed in memory. It was authenticated before it was stored.
    pub fn read_chunk(&mut self) -> Option<&[u8]> {
        let Range { start, end } = self.unread;
        if start == end {
            return None;
        }
        let Some((encryption, scratch)) = &mut self.decryption else {
            self.unread.start = end;
            return Some(&self.bytes[start..end]);
        };
        let index = start / CIPHER_CHUNK_BYTES;
        let chunk =
            index * CIPHER_CHUNK_BYTES..self.bytes.len().min((index + 1) * CIPHER_CHUNK_BYTES);
        let plaintext = scratch.get_prefix_mut(chunk.len());
        plaintext.copy_from_slice(&self.bytes[chunk.clone()]);
        assert!(
            decrypt_chunk(encryption, index, plaintext),
            "chunk {index} of a stored block is corrupt in memory"
        );
        self.unread.start = end.min(chunk.end);
        Some(&plaintext[start - chunk.start..self.unread.start - chunk.start])
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const KEY: BlockKey = BlockKey([1; 16]);

    #[test]
    fn any_range_of_any_segmentation_decrypts_to_its_plaintext() {
        let mut random = StdRng::seed_from_u64(1);
        let pool = BufferPool::default();
        for _ in 0..100 {
            let mut plaintext = vec![0; random.random_range(0..4 * CIPHER_CHUNK_BYTES)];
            random.fill(&mut plaintext[..]);
            let mut draw_range = || {
                let start = random.random_range(0..=plaintext.len());
                start..random.random_range(start..=plaintext.len())
            };
            let (Range { start, end }, range) = (draw_range(), draw_range());
            let segments = [
                &plaintext[..start],
                &[],
                &plaintext[start..end],
                &plaintext[end..],
            ];
            let block = encrypt_segments(KEY, &segments, &pool);
            let (mut reader, mut actual) =
                (PlaintextReader::new(&block, range.clone()), Vec::new());
            while let Some(chunk) = reader.read_chunk() {
                actual.extend_from_slice(chunk);
            }
            assert!(actual == plaintext[range]);
        }
    }

    #[test]
    fn equal_plaintext_never_gives_equal_ciphertext() {
        let plaintext = vec![0; 2 * CIPHER_CHUNK_BYTES];
        let blocks = [(); 2].map(|()| encrypt_segments(KEY, &[&plaintext], &BufferPool::default()));
        let words = blocks.iter().flat_map(|block| block.bytes.chunks(16));
        let distinct: std::collections::BTreeSet<_> = words.collect();
        assert_eq!(distinct.len(), 2 * plaintext.len() / 16);
    }

    #[test]
    fn a_chunk_is_bound_to_its_storage_key_index_and_length() {
        const LENGTH: usize = 2 * CIPHER_CHUNK_BYTES;
        let block = encrypt_segments(KEY, &[&vec![7; LENGTH]], &BufferPool::default());
        let encryption = block.encryption.as_deref().unwrap();
        for (storage_key, index, length, expected) in [
            (KEY, 0, LENGTH, true),
            (BlockKey([2; 16]), 0, LENGTH, false),
            (KEY, 1, LENGTH, false),
            (KEY, 0, CIPHER_CHUNK_BYTES, false),
        ] {
            let claimed = BlockEncryption {
                storage_key,
                length,
                secret: encryption.secret.clone(),
                tags: [encryption.tags[0]; 2].into(),
            };
            let mut plaintext = block.bytes[..CIPHER_CHUNK_BYTES].to_vec();
            assert_eq!(verify_chunk(&claimed, index, &plaintext), expected);
            assert_eq!(decrypt_chunk(&claimed, index, &mut plaintext), expected);
            // A rejected chunk exposes nothing.
            assert!(
                plaintext
                    .iter()
                    .all(|&byte| byte == if expected { 7 } else { 0 })
            );
        }
    }
}
