//! Creates blocks in the form in which a worker stores them: encrypted, or with a checksum.

use bytes::Bytes;
use kvfleet_protocol::{Block, BlockKey, ChecksumHasher};

use crate::buffer::{Buffer, BufferPool, MIN_SLOT_BYTES};
use crate::cipher::{CIPHER_CHUNK_BYTES, PlaintextReader, encrypt_chunks, encrypt_segments};
use crate::scratch::ScratchBuffer;

/// Shorter blocks are never encrypted by themselves, and travel in TLS records. This is a part of
/// the wire format.
pub(crate) const MIN_ENCRYPTED_BYTES: usize = 64 << 10;
// Ciphertext is sent without a copy, so it must not share pages with the heap.
const _: () = assert!(MIN_ENCRYPTED_BYTES >= MIN_SLOT_BYTES);

/// Clones share the memory. The default encrypts nothing and retains nothing.
#[derive(Clone, Default)]
pub struct BlockMemory {
    pub(crate) plaintext: BufferPool,
    /// Never holds plaintext, even briefly. A socket can still refer to these pages after their
    /// block is gone, and its reader then sees only ciphertext for which it has no key.
    ciphertext: Option<BufferPool>,
}

impl BlockMemory {
    /// With a `ciphertext` pool, large blocks are stored encrypted, and `plaintext` holds them
    /// only on their way in and out. The pools must have no buffers yet, and the caller must not
    /// allocate from `ciphertext`.
    pub fn new(plaintext: BufferPool, ciphertext: Option<BufferPool>) -> Self {
        if ciphertext.is_some() {
            // Small values are stored in `plaintext`, whose limit is sized only for blocks in
            // transit. Beyond it, each freed slot would be trimmed and then fault again.
            plaintext.exempt_small_buffers();
        }
        Self {
            plaintext,
            ciphertext,
        }
    }

    fn list_pools(&self) -> impl Iterator<Item = &BufferPool> {
        [&self.plaintext].into_iter().chain(&self.ciphertext)
    }

    pub fn get_mapped_bytes(&self) -> usize {
        self.list_pools().map(BufferPool::get_mapped_bytes).sum()
    }

    pub fn get_faulted_bytes(&self) -> u64 {
        self.list_pools().map(BufferPool::get_faulted_bytes).sum()
    }

    /// Releases as much free memory as `heap_bytes` of bookkeeping take beside the pools. Returns the
    /// free bytes that cannot be released.
    pub fn balance_pools(&self, heap_bytes: usize) -> usize {
        match self.prepare_ciphertext_pool() {
            Some(pool) => {
                pool.set_external_bytes(heap_bytes + self.plaintext.get_overflow_bytes());
            }
            None => self.plaintext.set_external_bytes(heap_bytes),
        }
        self.plaintext.get_fragmented_bytes()
    }

    /// Keeps released memory from becoming resident, if it is called about once a second.
    pub fn repeat_trimming(&self) {
        self.list_pools().for_each(BufferPool::repeat_trimming);
    }

    /// Zeroes the plaintext of every dropped block. Ciphertext loses its key with its block.
    pub fn wipe_free_memory(&self) {
        self.plaintext.wipe_free_memory();
    }

    pub fn encrypts_blocks(&self) -> bool {
        self.ciphertext.is_some()
    }

    /// Trims `plaintext` to its limit, and returns `ciphertext`. Call it before each allocation of
    /// ciphertext, because a large block evicts small values without allocating from `plaintext`.
    pub(crate) fn prepare_ciphertext_pool(&self) -> Option<&BufferPool> {
        let pool = self.ciphertext.as_ref()?;
        self.plaintext.set_external_bytes(0);
        Some(pool)
    }

    fn select_ciphertext_pool(&self, length: usize) -> Option<&BufferPool> {
        match length >= MIN_ENCRYPTED_BYTES {
            true => self.prepare_ciphertext_pool(),
            false => None,
        }
    }

    /// Returns a resident buffer, for bytes that [`Self::seal_block`] or
    /// [`Self::encrypt_block`] will get.
    pub fn allocate_plaintext(&self, length: usize) -> Buffer {
        self.plaintext.allocate_resident(length)
    }

    /// Returns the block that `fill_chunk` writes. It gets each chunk with its offset, and the
    /// chunk is encrypted or hashed while it is in the CPU's cache.
    pub fn create_block(
        &self,
        key: BlockKey,
        length: usize,
        fill_chunk: impl FnMut(usize, &mut [u8]),
    ) -> Block {
        match self.select_ciphertext_pool(length) {
            Some(pool) => encrypt_chunks(key, length, pool, fill_chunk),
            None => self.create_plaintext_block(key, length, fill_chunk),
        }
    }

    fn create_plaintext_block(
        &self,
        key: BlockKey,
        length: usize,
        mut fill_chunk: impl FnMut(usize, &mut [u8]),
    ) -> Block {
        let mut buffer = self.plaintext.allocate(length);
        if length <= CIPHER_CHUNK_BYTES {
            fill_chunk(0, buffer.as_mut());
            return Block::seal(key, buffer.freeze());
        }
        let (mut hasher, mut scratch) = (ChecksumHasher::default(), ScratchBuffer::default());
        for (index, output) in buffer.as_mut().chunks_mut(CIPHER_CHUNK_BYTES).enumerate() {
            let chunk = scratch.get_prefix_mut(output.len());
            fill_chunk(index * CIPHER_CHUNK_BYTES, chunk);
            hasher.update(chunk);
            output.copy_from_slice(chunk);
        }
        Block::from_plaintext(buffer.freeze(), hasher.finish(key))
    }

    /// Like [`Block::seal`], in the stored form.
    pub fn seal_block(&self, key: BlockKey, plaintext: Bytes) -> Block {
        match self.select_ciphertext_pool(plaintext.len()) {
            Some(pool) => encrypt_segments(key, &[&plaintext], pool),
            None => Block::seal(key, plaintext),
        }
    }

    /// Returns the stored form of a plaintext block that has passed its checksum.
    pub fn encrypt_block(&self, key: BlockKey, block: Block) -> Block {
        match self.select_ciphertext_pool(block.bytes.len()) {
            Some(pool) => encrypt_segments(key, &[&block.bytes], pool),
            None => block,
        }
    }

    /// Returns a stored block as plaintext with a checksum.
    pub fn decrypt_block(&self, block: &Block) -> Block {
        let Some(encryption) = &block.encryption else {
            return block.clone();
        };
        let mut reader = PlaintextReader::new(block, 0..block.bytes.len());
        self.create_plaintext_block(encryption.storage_key, block.bytes.len(), |_, chunk| {
            chunk.copy_from_slice(reader.read_chunk().expect("both have the same chunks"));
        })
    }

    /// Keeps a reader whose zero-copy send of `block` was aborted from seeing later plaintext.
    pub fn retire_block(&self, block: &Block) {
        if block.encryption.is_none() {
            self.plaintext.retire_pages(&block.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRANSIT_BYTES: usize = 4 << 20;
    const STORED_BYTES: usize = 16 << 20;
    const VALUE_BYTES: usize = 4096;

    /// Returns encrypting memory, and the small values that fill it.
    fn fill_with_small_values() -> (BlockMemory, Vec<Buffer>) {
        let ciphertext = BufferPool::for_storage(STORED_BYTES);
        ciphertext.prefault_memory(STORED_BYTES);
        let memory = BlockMemory::new(BufferPool::for_storage(TRANSIT_BYTES), Some(ciphertext));
        let lengths = [VALUE_BYTES as u32; STORED_BYTES / VALUE_BYTES];
        let values = memory.plaintext.allocate_run(&lengths);
        memory.balance_pools(0);
        assert!(memory.get_mapped_bytes() <= STORED_BYTES + TRANSIT_BYTES);
        (memory, values)
    }

    #[test]
    fn the_slots_of_evicted_small_values_stay_resident_for_the_next_put() {
        let (memory, mut values) = fill_with_small_values();
        values.drain(..100);
        values.extend(memory.plaintext.allocate_run(&[VALUE_BYTES as u32]));
        memory.balance_pools(0);
        assert_eq!(memory.plaintext.get_mapped_bytes(), STORED_BYTES);
    }

    #[test]
    fn large_values_get_the_memory_of_evicted_small_values() {
        let (memory, values) = fill_with_small_values();
        // These keep every slab in use.
        let _remaining_values = Vec::from_iter(values.into_iter().step_by(256));
        let _blocks = [(); STORED_BYTES >> 20]
            .map(|()| memory.create_block(BlockKey([0; 16]), 1 << 20, |_, _| {}));
        memory.balance_pools(0);
        assert!(memory.get_mapped_bytes() <= STORED_BYTES + TRANSIT_BYTES + (1 << 20));
    }
}
