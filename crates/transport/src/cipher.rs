//! Encrypts a block once, with AES-GCM from AWS-LC and a random key of its own.
//!
//! A block is encrypted in chunks, so that each can be authenticated while it is in the CPU's
//! cache. As in TLS 1.3, a chunk's nonce is a secret base XOR its index. Its associated data is
//! the storage key, its index and the block's length, so a chunk is valid at only one position
//! of one block.

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use kvfleet_protocol::{Block, BlockEncryption, BlockKey};

use crate::buffer::{Buffer, BufferPool};
use crate::scratch::ScratchBuffer;

/// A part of the wire format.
pub(crate) const CIPHER_CHUNK_BYTES: usize = 64 << 10;

pub(crate) struct BlockCipher {
    key: LessSafeKey,
    nonce_base: [u8; NONCE_LEN],
    storage_key: BlockKey,
    length: usize,
}

impl BlockCipher {
    pub fn new(encryption: &BlockEncryption, length: usize) -> Self {
        let (key, nonce_base) =
            (encryption.secret.split_last_chunk()).expect("a secret ends with a nonce");
        let key = UnboundKey::new(&AES_128_GCM, key).expect("a secret starts with 16 key bytes");
        Self {
            key: LessSafeKey::new(key),
            nonce_base: *nonce_base,
            storage_key: encryption.storage_key,
            length,
        }
    }

    fn derive_parameters(&self, chunk_index: usize) -> (Nonce, Aad<[u8; 32]>) {
        let index_bytes = (chunk_index as u64).to_le_bytes();
        let mut nonce = self.nonce_base;
        (nonce.iter_mut().zip(index_bytes)).for_each(|(byte, index_byte)| *byte ^= index_byte);
        let mut associated_data = [0; 32];
        associated_data[..16].copy_from_slice(&self.storage_key.0);
        associated_data[16..24].copy_from_slice(&index_bytes);
        associated_data[24..].copy_from_slice(&(self.length as u64).to_le_bytes());
        (
            Nonce::assume_unique_for_key(nonce),
            Aad::from(associated_data),
        )
    }

    /// Returns whether the chunk is authentic. If it is not, AWS-LC fills `plaintext` with zeros.
    #[must_use]
    pub fn decrypt_chunk(
        &self,
        chunk_index: usize,
        ciphertext: &[u8],
        tag: &[u8],
        plaintext: &mut [u8],
    ) -> bool {
        let (nonce, associated_data) = self.derive_parameters(chunk_index);
        (self.key)
            .open_separate_gather(nonce, associated_data, ciphertext, tag, plaintext)
            .is_ok()
    }
}

/// One encryption. It draws the key and counts the chunks itself, so no nonce can repeat.
pub(crate) struct BlockEncryptor {
    cipher: BlockCipher,
    encryption: BlockEncryption,
    ciphertext: Buffer,
    chunk_count: usize,
}

impl BlockEncryptor {
    pub fn new(storage_key: BlockKey, length: usize, pool: &BufferPool) -> Self {
        let mut encryption = create_blank_encryption(storage_key, length);
        aws_lc_rs::rand::fill(&mut *encryption.secret).expect("the system has no randomness");
        Self {
            cipher: BlockCipher::new(&encryption, length),
            encryption,
            ciphertext: pool.allocate(length),
            chunk_count: 0,
        }
    }

    /// Returns the bytes of the block that the next chunk covers, or `None` after the last.
    pub fn get_next_chunk(&self) -> Option<Range<usize>> {
        Some(get_chunk_range(self.chunk_count, self.cipher.length))
            .filter(|chunk| !chunk.is_empty())
    }

    pub fn append_chunk(&mut self, plaintext: &[u8]) {
        let chunk = self.get_next_chunk().expect("the block is incomplete");
        let (nonce, associated_data) = self.cipher.derive_parameters(self.chunk_count);
        let output = &mut self.ciphertext.as_mut()[chunk];
        let tag = &mut self.encryption.tags[self.chunk_count];
        (self.cipher.key)
            .seal_out_of_place_scatter(nonce, associated_data, plaintext, output, &[], tag)
            .expect("`plaintext` has the length of the next chunk");
        self.chunk_count += 1;
    }

    pub fn finish(self) -> Block {
        assert_eq!(self.get_next_chunk(), None);
        Block::from_ciphertext(self.ciphertext.freeze(), Arc::new(self.encryption))
    }
}

fn get_chunk_range(chunk_index: usize, length: usize) -> Range<usize> {
    let start = chunk_index * CIPHER_CHUNK_BYTES;
    start..length.min(start + CIPHER_CHUNK_BYTES)
}

/// Returns zeros for the secret and for each tag of a block of `length` bytes.
pub(crate) fn create_blank_encryption(storage_key: BlockKey, length: usize) -> BlockEncryption {
    BlockEncryption {
        storage_key,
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
    let mut encryptor = BlockEncryptor::new(storage_key, length, pool);
    // Collects a chunk that spans segments.
    let (mut scratch, mut collected_bytes) = (ScratchBuffer::default(), 0);
    for &(mut segment) in segments {
        while !segment.is_empty()
            && let Some(chunk) = encryptor.get_next_chunk()
        {
            let part;
            (part, segment) = segment.split_at(segment.len().min(chunk.len() - collected_bytes));
            if part.len() == chunk.len() {
                encryptor.append_chunk(part);
                continue;
            }
            scratch[collected_bytes..][..part.len()].copy_from_slice(part);
            collected_bytes += part.len();
            if collected_bytes == chunk.len() {
                encryptor.append_chunk(&scratch[..std::mem::take(&mut collected_bytes)]);
            }
        }
    }
    encryptor.finish()
}

/// Yields the plaintext of a stored block, whether or not it is encrypted.
pub struct PlaintextReader<'a> {
    bytes: &'a [u8],
    unread: Range<usize>,
    decryption: Option<(BlockCipher, &'a BlockEncryption, ScratchBuffer)>,
}

impl<'a> PlaintextReader<'a> {
    /// Reads the bytes `range` of `block`.
    pub fn new(block: &'a Block, range: Range<usize>) -> Self {
        let decryption = block.encryption.as_deref().map(|encryption| {
            let cipher = BlockCipher::new(encryption, block.bytes.len());
            (cipher, encryption, ScratchBuffer::default())
        });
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
        let Some((cipher, encryption, scratch)) = &mut self.decryption else {
            self.unread.start = end;
            return Some(&self.bytes[start..end]);
        };
        let index = start / CIPHER_CHUNK_BYTES;
        let chunk = get_chunk_range(index, self.bytes.len());
        let (ciphertext, plaintext) = (&self.bytes[chunk.clone()], &mut scratch[..chunk.len()]);
        assert!(
            cipher.decrypt_chunk(index, ciphertext, &encryption.tags[index], plaintext),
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
            let mut cipher = BlockCipher::new(encryption, length);
            cipher.storage_key = storage_key;
            let mut plaintext = vec![1; CIPHER_CHUNK_BYTES];
            let (ciphertext, tag) = (&block.bytes[..CIPHER_CHUNK_BYTES], &encryption.tags[0]);
            assert_eq!(
                cipher.decrypt_chunk(index, ciphertext, tag, &mut plaintext),
                expected
            );
            // A rejected chunk exposes nothing.
            assert!(
                plaintext
                    .iter()
                    .all(|&byte| byte == if expected { 7 } else { 0 })
            );
        }
    }
}
