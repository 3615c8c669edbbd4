//! Runs of blocks on a connection: the bytes of all blocks, then a checksum for each.
//!
//! The checksums come last so that both sides can hash each chunk while it is in the CPU's cache.
//! With per-block encryption, the large blocks of a run follow as [`crate::encrypted_run`] describes.

use std::io;

use kvfleet_protocol::{Block, BlockKey, ChecksumHasher, FetchReply, ReplyFrame, compute_checksum};
use serde::de::IgnoredAny;

use crate::block_memory::BlockMemory;
use crate::buffer::{BufferPool, touch_huge_pages};
use crate::cipher::{PlaintextReader, encrypt_segments};
use crate::connection::{CHUNK_BYTES, Connection};
use crate::payload::PayloadKind;

/// A confirmation has no fields. A later version may add some.
const MAX_CONFIRMATION_BYTES: usize = 1024;

/// The checksum of a received block.
#[derive(Clone, Copy)]
struct ReceivedChecksum {
    /// What the sender stated.
    value: u64,
    /// Whether the received bytes and the expected key have that checksum.
    is_valid: bool,
}

/// Computes a value's checksum from its chunks. A value of one chunk avoids the setup of a
/// streaming hasher, which costs more than hashing a small block.
struct ValueHasher {
    key: BlockKey,
    streaming: Option<ChecksumHasher>,
    only_chunk_checksum: Option<u64>,
}

impl ValueHasher {
    fn new(key: BlockKey, segment_lengths: impl Iterator<Item = usize>) -> Self {
        let chunk_count: usize = (segment_lengths.map(|length| length.div_ceil(CHUNK_BYTES))).sum();
        Self {
            key,
            streaming: (chunk_count > 1).then(ChecksumHasher::default),
            only_chunk_checksum: None,
        }
    }

    fn update(&mut self, chunk: &[u8]) {
        match &mut self.streaming {
            Some(hasher) => hasher.update(chunk),
            None => self.only_chunk_checksum = Some(compute_checksum(self.key, chunk)),
        }
    }

    fn finish(self) -> u64 {
        match self.streaming {
            Some(hasher) => hasher.finish(self.key),
            None => (self.only_chunk_checksum).unwrap_or_else(|| compute_checksum(self.key, &[])),
        }
    }
}

impl Connection {
    /// Returns whether the kernel would send `reply` from the blocks' own memory. They must then
    /// stay unchanged until [`Self::read_confirmation`], or else be retired from their pool.
    pub fn needs_confirmation(&self, reply: &FetchReply<Block>) -> bool {
        let FetchReply::Blocks { blocks, .. } = reply else {
            return false;
        };
        let mut lengths = blocks.iter().map(|block| block.bytes.len());
        self.can_splice_plaintext(lengths.clone())
            || (self.is_zero_copy && lengths.any(|length| self.is_encrypted_length(length)))
    }

    /// Waits until the reader has read the oldest run that needs confirmation. Cancel safe.
    pub async fn read_confirmation(&mut self) -> io::Result<()> {
        let frame = self.read_frame::<IgnoredAny>(MAX_CONFIRMATION_BYTES);
        frame.await.map(drop)
    }

    /// Writes one reply of a fetch stream. Its last bytes may stay queued until the next flush.
    pub async fn write_reply(&mut self, reply: &FetchReply<Block>) -> io::Result<()> {
        let (first_index, blocks, tier, elapsed) = match reply {
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
                elapsed,
            } => (*first_index, blocks, *tier, *elapsed),
            &FetchReply::Padding {
                byte_count,
                elapsed,
            } => {
                self.queue_frame(&ReplyFrame::Padding {
                    byte_count,
                    elapsed,
                })?;
                return self.write_padding(byte_count as usize).await;
            }
            FetchReply::Missing(blocks) => {
                return self.queue_frame(&ReplyFrame::Missing(blocks.clone()));
            }
            &FetchReply::Pending { hop_count } => {
                return self.queue_frame(&ReplyFrame::Pending { hop_count });
            }
        };
        let lengths = blocks
            .iter()
            .map(|block| block.bytes.len() as u32)
            .collect();
        let needs_confirmation = self.needs_confirmation(reply);
        self.queue_frame(&ReplyFrame::Blocks {
            first_index,
            lengths,
            tier,
            needs_confirmation,
            elapsed,
        })?;
        let (encrypted, plaintext): (Vec<_>, Vec<_>) =
            (blocks.iter()).partition(|block| self.is_encrypted_length(block.bytes.len()));
        match plaintext.iter().any(|block| block.encryption.is_some()) {
            true => self.write_decrypted_blocks(&plaintext).await?,
            false => self.write_plaintext_blocks(&plaintext).await?,
        }
        self.write_encrypted_blocks(&encrypted).await
    }

    async fn write_padding(&mut self, byte_count: usize) -> io::Result<()> {
        // The kernel may send from this memory after the call.
        static ZEROS: [u8; 1 << 16] = [0; _];
        let slices = ((0..byte_count).step_by(ZEROS.len()))
            .map(|offset| &ZEROS[..ZEROS.len().min(byte_count - offset)]);
        (self.write_payload(&Vec::from_iter(slices), PayloadKind::Plaintext)).await
    }

    async fn write_plaintext_blocks(&mut self, blocks: &[&Block]) -> io::Result<()> {
        let slices: Vec<_> = blocks.iter().map(|block| &block.bytes[..]).collect();
        self.write_payload(&slices, PayloadKind::Plaintext).await?;
        (blocks.iter()).for_each(|block| self.queue_bytes(&block.checksum.to_le_bytes()));
        Ok(())
    }

    /// Writes stored blocks for a reader that did not negotiate per-block encryption.
    async fn write_decrypted_blocks(&mut self, blocks: &[&Block]) -> io::Result<()> {
        let mut checksums = Vec::with_capacity(blocks.len());
        for block in blocks {
            let mut reader = PlaintextReader::new(block, 0..block.bytes.len());
            let mut hasher = ChecksumHasher::default();
            while let Some(chunk) = reader.read_chunk() {
                hasher.update(chunk);
                self.write_payload(&[chunk], PayloadKind::Plaintext).await?;
            }
            let checksum = (block.encryption.as_ref()).map_or(block.checksum, |encryption| {
                hasher.finish(encryption.storage_key)
            });
            checksums.push(checksum.to_le_bytes());
        }
        self.queue_bytes(checksums.as_flattened());
        Ok(())
    }

    /// Writes a run of `values`, each a list of segments, and seals each for its key. Its last bytes
    /// may stay queued until the next flush. The values, and the returned ciphertext from
    /// `ciphertext_pool`, must stay unchanged until the peer has read the run, or it rejects them.
    pub(crate) async fn write_values(
        &mut self,
        keys: &[BlockKey],
        values: &[&[&[u8]]],
        ciphertext_pool: &BufferPool,
    ) -> io::Result<Vec<Block>> {
        let (mut plaintext, mut encrypted) = (Vec::new(), Vec::new());
        for (&key, &segments) in keys.iter().zip(values) {
            match self.is_encrypted_length(segments.iter().map(|segment| segment.len()).sum()) {
                true => encrypted.push(encrypt_segments(key, segments, ciphertext_pool)),
                false => plaintext.push((key, segments)),
            }
        }
        self.write_plaintext_values(&plaintext).await?;
        self.write_encrypted_blocks(&Vec::from_iter(&encrypted))
            .await?;
        Ok(encrypted)
    }

    async fn write_plaintext_values(&mut self, values: &[(BlockKey, &[&[u8]])]) -> io::Result<()> {
        let mut checksums = Vec::with_capacity(values.len());
        let (mut hashed_chunks, mut hashed_bytes) = (Vec::new(), 0);
        for &(key, segments) in values {
            let mut hasher = ValueHasher::new(key, segments.iter().map(|segment| segment.len()));
            for chunk in (segments.iter()).flat_map(|segment| segment.chunks(CHUNK_BYTES)) {
                if hashed_bytes + chunk.len() > CHUNK_BYTES {
                    self.write_payload(&hashed_chunks, PayloadKind::Plaintext)
                        .await?;
                    hashed_chunks.clear();
                    hashed_bytes = 0;
                }
                hasher.update(chunk);
                hashed_chunks.push(chunk);
                hashed_bytes += chunk.len();
            }
            checksums.push(hasher.finish().to_le_bytes());
        }
        self.write_payload(&hashed_chunks, PayloadKind::Plaintext)
            .await?;
        self.queue_bytes(checksums.as_flattened());
        Ok(())
    }

    /// Reads a run into private buffers. Returns its blocks in the stored form, and the offset of the
    /// first that fails its checksum or its tags. `on_progress` gets the size of each read of payload.
    pub async fn read_blocks(
        &mut self,
        keys: &[BlockKey],
        lengths: &[u32],
        memory: &BlockMemory,
        mut on_progress: impl FnMut(usize),
    ) -> io::Result<(Vec<Block>, Option<usize>)> {
        let (offsets, plaintext_lengths): (Vec<_>, Vec<u32>) = (lengths.iter().enumerate())
            .filter(|&(_, &length)| !self.is_encrypted_length(length as usize))
            .unzip();
        let mut buffers = memory.plaintext.allocate_run(&plaintext_lengths);
        let destinations = offsets
            .iter()
            .map(|&offset| keys[offset])
            .zip(buffers.chunks_mut(1));
        let checksums = self
            .read_plaintext_run(destinations.collect(), &mut on_progress)
            .await?;
        let mut received = Vec::with_capacity(lengths.len());
        for ((offset, buffer), checksum) in offsets.into_iter().zip(buffers).zip(checksums) {
            let block = Block::from_plaintext(buffer.freeze(), checksum.value);
            received.push((
                offset,
                memory.encrypt_block(keys[offset], block),
                checksum.is_valid,
            ));
        }
        for announced in self.read_announcements(keys, lengths).await? {
            let pool = memory
                .prepare_ciphertext_pool()
                .ok_or(io::ErrorKind::Unsupported)?;
            let offset = announced.offset;
            let (block, is_valid) = self
                .read_encrypted_block(announced, pool, &mut on_progress)
                .await?;
            received.push((offset, block, is_valid));
        }
        received.sort_by_key(|&(offset, ..)| offset);
        let invalid_offset = received.iter().position(|(.., is_valid)| !is_valid);
        let blocks = received.into_iter().map(|(_, block, _)| block);
        Ok((blocks.collect(), invalid_offset))
    }

    /// Reads a run into `destinations`, each a list of segments with its value's exact length.
    /// Returns whether each is the whole, unchanged value of its key.
    pub async fn read_values<S: AsMut<[u8]>>(
        &mut self,
        keys: &[BlockKey],
        lengths: &[u32],
        destinations: &mut [impl AsMut<[S]>],
    ) -> io::Result<Vec<bool>> {
        let (offsets, plaintext): (Vec<_>, Vec<_>) = (destinations.iter_mut().enumerate())
            .filter(|&(offset, _)| !self.is_encrypted_length(lengths[offset] as usize))
            .map(|(offset, destination)| (offset, (keys[offset], destination.as_mut())))
            .unzip();
        let checksums = self.read_plaintext_run(plaintext, &mut |_| {}).await?;
        let mut is_valid = vec![false; lengths.len()];
        for (offset, checksum) in offsets.into_iter().zip(checksums) {
            is_valid[offset] = checksum.is_valid;
        }
        for block in self.read_announcements(keys, lengths).await? {
            let segments = destinations[block.offset].as_mut();
            is_valid[block.offset] = self.read_decrypted_value(&block, segments).await?;
        }
        Ok(is_valid)
    }

    pub async fn discard_run(&mut self, lengths: &[u32]) -> io::Result<()> {
        let plaintext_bytes = (lengths.iter().map(|&length| length as usize))
            .filter(|&length| !self.is_encrypted_length(length))
            .map(|length| length + size_of::<u64>())
            .sum();
        self.discard(plaintext_bytes).await?;
        let keys = vec![BlockKey([0; 16]); lengths.len()];
        for block in self.read_announcements(&keys, lengths).await? {
            self.read_decrypted_value(&block, &mut [[]]).await?;
        }
        Ok(())
    }

    async fn read_plaintext_run<S: AsMut<[u8]>>(
        &mut self,
        destinations: Vec<(BlockKey, &mut [S])>,
        on_progress: &mut impl FnMut(usize),
    ) -> io::Result<Vec<ReceivedChecksum>> {
        let mut computed = Vec::with_capacity(destinations.len());
        for (key, segments) in destinations {
            let lengths = segments.iter_mut().map(|segment| segment.as_mut().len());
            let mut hasher = ValueHasher::new(key, lengths);
            for segment in segments {
                for chunk in segment.as_mut().chunks_mut(CHUNK_BYTES) {
                    touch_huge_pages(chunk);
                    self.read_payload(chunk, PayloadKind::Plaintext, on_progress)
                        .await?;
                    hasher.update(chunk);
                }
            }
            computed.push(hasher.finish());
        }
        let mut stated = vec![[0; 8]; computed.len()];
        self.read_exact(stated.as_flattened_mut()).await?;
        let compare = |(value, computed)| ReceivedChecksum {
            value,
            is_valid: value == computed,
        };
        Ok(stated
            .into_iter()
            .map(u64::from_le_bytes)
            .zip(computed)
            .map(compare)
            .collect())
    }
}

/// Returns how many leading `lengths` fit in `max_bytes`, and at least 1.
pub fn count_leading(lengths: impl Iterator<Item = usize>, max_bytes: usize) -> usize {
    let mut total = 0;
    let fitting = lengths.take_while(|length| {
        total += length;
        total <= max_bytes
    });
    fitting.count().max(1)
}
