//! Runs of blocks on a connection: the bytes of all blocks, then a checksum for each.
//!
//! The checksums come last so that both sides can hash each chunk while it is in the CPU's cache.

use std::io;

use kvfleet_protocol::{Block, BlockKey, ChecksumHasher, FetchReply, ReplyFrame, compute_checksum};
use serde::de::IgnoredAny;

use crate::buffer::{BufferPool, touch_huge_pages};
use crate::connection::{CHUNK_BYTES, Connection};

/// A confirmation has no fields. A later version may add some.
const MAX_CONFIRMATION_BYTES: usize = 1024;

/// The checksum of a received block.
#[derive(Clone, Copy)]
pub struct ReceivedChecksum {
    /// What the sender stated.
    pub value: u64,
    /// Whether the received bytes and the expected key have that checksum.
    pub is_valid: bool,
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
        matches!(reply, FetchReply::Blocks { blocks, .. } if self.can_splice(blocks.iter().map(|block| &block.bytes[..])))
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
            // Probes use the shared connection.
            FetchReply::Padding { .. } => return Err(io::ErrorKind::Unsupported.into()),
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
        let slices: Vec<&[u8]> = blocks.iter().map(|block| &block.bytes[..]).collect();
        self.write_payload(&slices).await?;
        blocks
            .iter()
            .for_each(|block| self.queue_bytes(&block.checksum.to_le_bytes()));
        Ok(())
    }

    /// Writes a run of `values`, each a list of segments, and seals each for its key. The checksums
    /// stay queued until the next flush. A value that changes before the peer has read it fails
    /// its checksum.
    pub async fn write_values(&mut self, keys: &[BlockKey], values: &[&[&[u8]]]) -> io::Result<()> {
        let mut checksums = Vec::with_capacity(values.len());
        let (mut hashed_chunks, mut hashed_bytes) = (Vec::new(), 0);
        for (&key, &segments) in keys.iter().zip(values) {
            let mut hasher = ValueHasher::new(key, segments.iter().map(|segment| segment.len()));
            for chunk in (segments.iter()).flat_map(|segment| segment.chunks(CHUNK_BYTES)) {
                if hashed_bytes + chunk.len() > CHUNK_BYTES {
                    self.write_payload(&hashed_chunks).await?;
                    hashed_chunks.clear();
                    hashed_bytes = 0;
                }
                hasher.update(chunk);
                hashed_chunks.push(chunk);
                hashed_bytes += chunk.len();
            }
            checksums.push(hasher.finish().to_le_bytes());
        }
        if !hashed_chunks.is_empty() {
            self.write_payload(&hashed_chunks).await?;
        }
        self.queue_bytes(checksums.as_flattened());
        Ok(())
    }

    /// Reads a run into private buffers. Returns its blocks, and the offset of the first that fails
    /// its checksum.
    pub async fn read_blocks(
        &mut self,
        keys: &[BlockKey],
        lengths: &[u32],
        pool: &BufferPool,
        on_progress: impl FnMut(),
    ) -> io::Result<(Vec<Block>, Option<usize>)> {
        let mut buffers = pool.allocate_run(lengths);
        let destinations = buffers.as_chunks_mut::<1>().0;
        let checksums = self.read_run(keys, destinations, on_progress).await?;
        let invalid_offset = checksums.iter().position(|checksum| !checksum.is_valid);
        let blocks = (buffers.into_iter().zip(checksums)).map(|(buffer, checksum)| Block {
            bytes: buffer.freeze(),
            checksum: checksum.value,
        });
        Ok((blocks.collect(), invalid_offset))
    }

    pub async fn discard_run(&mut self, lengths: &[u32]) -> io::Result<()> {
        self.discard(
            lengths
                .iter()
                .map(|&length| length as usize + size_of::<u64>())
                .sum(),
        )
        .await
    }

    /// Reads a run into `destinations`, each a list of segments with its block's exact length, and
    /// checks each whole block against its key. Calls `on_progress` after each chunk of a large block.
    pub async fn read_run<S: AsMut<[u8]>>(
        &mut self,
        keys: &[BlockKey],
        destinations: &mut [impl AsMut<[S]>],
        mut on_progress: impl FnMut(),
    ) -> io::Result<Vec<ReceivedChecksum>> {
        let mut computed = Vec::with_capacity(destinations.len());
        for (&key, destination) in keys.iter().zip(destinations) {
            let segments = destination.as_mut();
            let lengths = segments.iter_mut().map(|segment| segment.as_mut().len());
            let mut hasher = ValueHasher::new(key, lengths);
            for segment in segments {
                for chunk in segment.as_mut().chunks_mut(CHUNK_BYTES) {
                    touch_huge_pages(chunk);
                    self.read_exact(chunk).await?;
                    hasher.update(chunk);
                    if hasher.streaming.is_some() {
                        on_progress();
                    }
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
