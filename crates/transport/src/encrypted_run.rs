//! Runs on a connection that negotiated per-block encryption. A run has three parts:
//!
//! 1. In TLS records, the blocks under 64 KiB, as an ordinary run.
//! 2. In TLS records, the secret and the tags of each other block.
//! 3. Directly after the last of those records, the ciphertext of those blocks.
//!
//! The next TLS record follows the ciphertext. Every length comes from a TLS record, and the tags
//! cover every byte outside one.

use std::io::{self, Write};
use std::sync::Arc;

use kvfleet_protocol::{Block, BlockEncryption, BlockKey};

use crate::block_memory::MIN_ENCRYPTED_BYTES;
use crate::buffer::{BufferPool, touch_huge_pages};
use crate::cipher::{CIPHER_CHUNK_BYTES, create_blank_encryption, decrypt_chunk, verify_chunk};
use crate::connection::Connection;
use crate::payload::PayloadKind;
use crate::scratch::{SCRATCH_BYTES, ScratchBuffer};

const CHUNKS_PER_READ: usize = SCRATCH_BYTES / CIPHER_CHUNK_BYTES;

/// An encrypted block whose ciphertext has not been read yet.
pub(crate) struct AnnouncedBlock {
    /// The block's position in its run.
    pub offset: usize,
    encryption: BlockEncryption,
}

impl Connection {
    /// Returns whether a block of `length` bytes travels as its own ciphertext.
    pub(crate) fn is_encrypted_length(&self, length: usize) -> bool {
        length >= MIN_ENCRYPTED_BYTES && self.stream.carries_ciphertext()
    }

    /// Writes what is queued, and then the last two parts of a run.
    pub(crate) async fn write_encrypted_blocks(&mut self, blocks: &[&Block]) -> io::Result<()> {
        for block in blocks {
            let encryption = (block.encryption.as_ref())
                .ok_or_else(|| io::Error::other("a plaintext block cannot leave outside TLS"))?;
            self.queue_bytes(encryption.secret.as_flattened());
            self.queue_bytes(encryption.tags.as_flattened());
        }
        let slices: Vec<_> = blocks.iter().map(|block| &block.bytes[..]).collect();
        self.write_payload(&slices, PayloadKind::Ciphertext).await
    }

    /// Reads the second part of a run. The caller then reads each block's ciphertext, in order.
    pub(crate) async fn read_announcements(
        &mut self,
        keys: &[BlockKey],
        lengths: &[u32],
    ) -> io::Result<Vec<AnnouncedBlock>> {
        let mut blocks = Vec::new();
        for (offset, (&key, &length)) in keys.iter().zip(lengths).enumerate() {
            let length = length as usize;
            if self.is_encrypted_length(length) {
                let mut encryption = create_blank_encryption(key, length);
                self.read_exact(encryption.secret.as_flattened_mut())
                    .await?;
                self.read_exact(encryption.tags.as_flattened_mut()).await?;
                blocks.push(AnnouncedBlock { offset, encryption });
            }
        }
        Ok(blocks)
    }

    /// Reads a block's ciphertext into a buffer of `pool`, and returns whether it is authentic.
    pub(crate) async fn read_encrypted_block(
        &mut self,
        block: AnnouncedBlock,
        pool: &BufferPool,
        on_progress: &mut impl FnMut(usize),
    ) -> io::Result<(Block, bool)> {
        let mut buffer = pool.allocate(block.encryption.length);
        let (mut indexes, mut is_authentic) = (0.., true);
        for part in buffer.as_mut().chunks_mut(SCRATCH_BYTES) {
            touch_huge_pages(part);
            self.read_payload(part, PayloadKind::Ciphertext, on_progress)
                .await?;
            for (chunk, index) in part.chunks(CIPHER_CHUNK_BYTES).zip(&mut indexes) {
                is_authentic &= verify_chunk(&block.encryption, index, chunk);
            }
        }
        let block = Block::from_ciphertext(buffer.freeze(), Arc::new(block.encryption));
        Ok((block, is_authentic))
    }

    /// Reads a block's ciphertext and returns whether it is authentic. As much plaintext as fits
    /// goes to `segments`, with zeros for a chunk that is not authentic.
    pub(crate) async fn read_decrypted_value(
        &mut self,
        block: &AnnouncedBlock,
        segments: &mut [impl AsMut<[u8]>],
    ) -> io::Result<bool> {
        let mut received = ScratchBuffer::default();
        let (mut current, mut later): (&mut [u8], _) = (&mut [], segments.iter_mut());
        let mut is_authentic = true;
        for first_index in (0..block.encryption.tags.len()).step_by(CHUNKS_PER_READ) {
            let unread_bytes = block.encryption.length - first_index * CIPHER_CHUNK_BYTES;
            let part = received.get_prefix_mut(unread_bytes.min(SCRATCH_BYTES));
            self.read_payload(part, PayloadKind::Ciphertext, &mut |_| {})
                .await?;
            for (index, chunk) in (first_index..).zip(part.chunks_mut(CIPHER_CHUNK_BYTES)) {
                is_authentic &= decrypt_chunk(&block.encryption, index, chunk);
            }
            let mut uncopied = &*part;
            while !uncopied.is_empty() {
                match current.write(uncopied)? {
                    0 => match later.next() {
                        Some(segment) => current = segment.as_mut(),
                        None => break,
                    },
                    byte_count => uncopied = &uncopied[byte_count..],
                }
            }
        }
        Ok(is_authentic)
    }
}
