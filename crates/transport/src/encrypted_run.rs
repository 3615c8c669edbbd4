//! Runs on a connection that negotiated per-block encryption. A run has three parts:
//!
//! 1. In TLS records, the blocks under 64 KiB, as an ordinary run.
//! 2. In TLS records, the secret and the tags of each other block.
//! 3. Directly after the last of those records, the ciphertext of those blocks.
//!
//! The next TLS record follows the ciphertext. Every length comes from a TLS record, and the tags
//! cover every byte outside one.

use std::io::{self, Read};
use std::sync::Arc;

use kvfleet_protocol::{Block, BlockEncryption, BlockKey};

use crate::block_memory::MIN_ENCRYPTED_BYTES;
use crate::buffer::{BufferPool, touch_huge_pages};
use crate::cipher::{BlockCipher, CIPHER_CHUNK_BYTES, create_blank_encryption};
use crate::connection::Connection;
use crate::payload::PayloadKind;
use crate::scratch::{SCRATCH_BYTES, ScratchBuffer};

const CHUNKS_PER_READ: usize = SCRATCH_BYTES / CIPHER_CHUNK_BYTES;

/// An encrypted block whose ciphertext has not been read yet.
pub(crate) struct AnnouncedBlock {
    /// The block's position in its run.
    pub offset: usize,
    length: usize,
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
            self.queue_bytes(&*encryption.secret);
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
                self.read_exact(&mut *encryption.secret).await?;
                self.read_exact(encryption.tags.as_flattened_mut()).await?;
                blocks.push(AnnouncedBlock {
                    offset,
                    length,
                    encryption,
                });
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
        let cipher = BlockCipher::new(&block.encryption, block.length);
        let mut buffer = pool.allocate(block.length);
        let (mut tags, mut is_authentic) = (block.encryption.tags.iter().enumerate(), true);
        for part in buffer.as_mut().chunks_mut(SCRATCH_BYTES) {
            touch_huge_pages(part);
            self.read_payload(part, PayloadKind::Ciphertext, on_progress)
                .await?;
            // AES-GCM verifies only while it decrypts.
            let mut scratch = ScratchBuffer::default();
            for (chunk, (index, tag)) in part.chunks(CIPHER_CHUNK_BYTES).zip(&mut tags) {
                is_authentic &=
                    cipher.decrypt_chunk(index, chunk, tag, &mut scratch[..chunk.len()]);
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
        let cipher = BlockCipher::new(&block.encryption, block.length);
        let mut received = ScratchBuffer::default();
        let mut output = SegmentWriter {
            current: &mut [],
            later: segments.iter_mut(),
        };
        let mut is_authentic = true;
        for first_index in (0..block.encryption.tags.len()).step_by(CHUNKS_PER_READ) {
            let unread_bytes = block.length - first_index * CIPHER_CHUNK_BYTES;
            let part = &mut received[..unread_bytes.min(SCRATCH_BYTES)];
            self.read_payload(part, PayloadKind::Ciphertext, &mut |_| {})
                .await?;
            for (index, chunk) in (first_index..).zip(part.chunks(CIPHER_CHUNK_BYTES)) {
                output.write_chunk(chunk.len(), |plaintext| {
                    let tag = &block.encryption.tags[index];
                    is_authentic &= cipher.decrypt_chunk(index, chunk, tag, plaintext);
                });
            }
        }
        Ok(is_authentic)
    }
}

/// Fills a list of segments in order, and drops what does not fit.
struct SegmentWriter<'a, S> {
    current: &'a mut [u8],
    later: std::slice::IterMut<'a, S>,
}

impl<S: AsMut<[u8]>> SegmentWriter<'_, S> {
    /// Returns whether a segment has space left.
    fn skip_full_segments(&mut self) -> bool {
        while self.current.is_empty()
            && let Some(segment) = self.later.next()
        {
            self.current = segment.as_mut();
        }
        !self.current.is_empty()
    }

    /// Lets `produce` write the next `length` bytes. They are copied only if they span segments.
    fn write_chunk(&mut self, length: usize, produce: impl FnOnce(&mut [u8])) {
        self.skip_full_segments();
        if let Some(destination) = self.current.split_off_mut(..length) {
            return produce(destination);
        }
        let mut scratch = ScratchBuffer::default();
        produce(&mut scratch[..length]);
        let mut unwritten = &scratch[..length];
        while !unwritten.is_empty() && self.skip_full_segments() {
            let byte_count = unwritten.read(self.current).expect("a slice is readable");
            self.current = &mut std::mem::take(&mut self.current)[byte_count..];
        }
    }
}
