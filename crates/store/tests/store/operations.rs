//! Random operations on a store and its disk, over chains that share prefixes.

use std::sync::LazyLock;

use kvfleet_protocol::{Block, BlockKey, BlockOwner, BlockRange, Retention, Timestamp};
use kvfleet_store::{
    Insertion, Locations, MemoryDisk, Pin, ReservedBytes, SsdRead, SsdWrite, Store, StoreOptions,
};
use proptest::prelude::*;

use crate::support::*;

pub const CHAIN_BLOCKS: u32 = 16;

pub static CHAINS: LazyLock<Vec<Vec<BlockKey>>> = LazyLock::new(|| {
    let extend = |prefix: &[BlockKey], seed| extend_chain(prefix, seed, CHAIN_BLOCKS as usize);
    let first = extend(&[], 1);
    let branch = extend(&first[..6], 2);
    vec![
        extend(&first[..1], 3),
        extend(&first[..6], 4),
        extend(&branch[..11], 5),
        extend(&[], 6),
        first,
        branch,
    ]
});

/// One block in eight is not of the model's size.
pub fn get_block_bytes(key: BlockKey) -> u64 {
    match key.0[3] % 16 {
        0 => BLOCK_BYTES * 4,
        1 => BLOCK_BYTES * 5 + 7,
        _ => BLOCK_BYTES,
    }
}

fn create_sized_blocks(keys: &[BlockKey]) -> Vec<Block> {
    keys.iter()
        .map(|&key| create_block(key, get_block_bytes(key)))
        .collect()
}

#[derive(Clone, Debug)]
pub struct Target {
    pub chain_index: usize,
    pub blocks: BlockRange,
}

impl Target {
    pub fn get_chain(&self) -> &'static [BlockKey] {
        &CHAINS[self.chain_index]
    }

    pub fn get_keys(&self) -> &'static [BlockKey] {
        slice_chain(self.get_chain(), &self.blocks)
    }
}

#[derive(Clone, Debug)]
pub enum Operation {
    Insert(Target, Retention),
    Retain(Target, Retention),
    Remove(Target, bool),
    Pin(Target),
    UnpinOldest,
    Reserve(u64),
    Release,
    BeginDemotion { max_blocks: u32, is_draining: bool },
    FinishOldestDemotion { is_written: bool },
    Erase,
    BeginRead(Target),
    FinishOldestRead { max_verified_count: u32 },
}

pub fn generate_operation() -> impl Strategy<Value = Operation> {
    let target = (
        0..CHAINS.len(),
        0..CHAIN_BLOCKS,
        1..=CHAIN_BLOCKS,
        any::<bool>(),
    )
        .prop_map(|(chain_index, start, length, is_prefix)| {
            let start = if is_prefix { 0 } else { start };
            let blocks = start..(start + length).min(CHAIN_BLOCKS);
            Target {
                chain_index,
                blocks,
            }
        });
    let retention = prop_oneof![Just(Retention::Home), (0..8u64).prop_map(create_surplus)];
    prop_oneof![
        8 => (target.clone(), retention.clone()).prop_map(|(target, retention)| Operation::Insert(target, retention)),
        2 => (target.clone(), retention).prop_map(|(target, retention)| Operation::Retain(target, retention)),
        1 => (target.clone(), any::<bool>()).prop_map(|(target, includes_home)| Operation::Remove(target, includes_home)),
        2 => target.clone().prop_map(Operation::Pin),
        3 => Just(Operation::UnpinOldest),
        1 => (0..8 * BLOCK_BYTES).prop_map(Operation::Reserve),
        1 => Just(Operation::Release),
        6 => (1..12u32, any::<bool>()).prop_map(|(max_blocks, is_draining)| Operation::BeginDemotion { max_blocks, is_draining }),
        6 => prop::bool::weighted(0.97).prop_map(|is_written| Operation::FinishOldestDemotion { is_written }),
        1 => Just(Operation::Erase),
        3 => target.prop_map(Operation::BeginRead),
        3 => (0..16u32).prop_map(|max_verified_count| Operation::FinishOldestRead { max_verified_count }),
    ]
}

/// What an operation returned.
#[derive(Clone, Debug)]
pub enum Outcome {
    Nothing,
    IsAccepted(bool),
    Pinned(Locations),
    /// The blocks of the job that began.
    Began(Vec<BlockKey>),
}

/// A store with the handles and jobs that a worker would hold.
pub struct Driver {
    pub store: Store<Block>,
    pub disk: MemoryDisk<Block>,
    pins: Vec<(Target, Pin)>,
    reserved: ReservedBytes,
    writes: Vec<SsdWrite<Block>>,
    reads: Vec<(Target, SsdRead)>,
}

impl Driver {
    pub fn new(options: StoreOptions, disk: MemoryDisk<Block>) -> Self {
        Self {
            store: Store::new(options, disk.recover()),
            disk,
            pins: Vec::new(),
            reserved: ReservedBytes::default(),
            writes: Vec::new(),
            reads: Vec::new(),
        }
    }

    /// Also checks that every payload that the store or the disk returns is the right one.
    pub fn apply_operation(&mut self, now: Timestamp, operation: &Operation) -> Outcome {
        let store = &mut self.store;
        match operation.clone() {
            Operation::Insert(target, retention) => {
                let (chain, payloads) =
                    (target.get_chain(), create_sized_blocks(target.get_keys()));
                let result = store.insert(
                    now,
                    Insertion {
                        chain,
                        first_index: target.blocks.start,
                        payloads: &payloads,
                        owner: Some(BlockOwner::default()),
                        retention,
                    },
                    &mut self.reserved,
                );
                assert!(result.is_err() || store.get_blocks(chain, target.blocks) == payloads);
                return Outcome::IsAccepted(result.is_ok());
            }
            Operation::Retain(target, retention) => {
                store.retain(now, target.get_chain(), target.blocks, retention)
            }
            Operation::Remove(target, includes_home) => {
                store.remove(target.get_chain(), target.blocks, includes_home)
            }
            Operation::Pin(target) => {
                let mut pin = Pin::default();
                let locations = store.pin(now, target.get_chain(), target.blocks.clone(), &mut pin);
                let payloads = store.get_blocks(target.get_chain(), target.blocks.clone());
                assert_eq!(
                    payloads,
                    create_sized_blocks(&target.get_keys()[..payloads.len()])
                );
                self.pins.push((target, pin));
                return Outcome::Pinned(locations);
            }
            Operation::UnpinOldest if !self.pins.is_empty() => {
                // Pinning again makes the use cover the whole prefix, whatever its extents.
                let (target, mut pin) = self.pins.remove(0);
                store.pin(now, target.get_chain(), target.blocks, &mut pin);
                store.unpin(now, pin);
            }
            Operation::Reserve(byte_count) => {
                return Outcome::IsAccepted(
                    store.reserve(now, byte_count, &mut self.reserved).is_ok(),
                );
            }
            Operation::Release => store.release(std::mem::take(&mut self.reserved)),
            Operation::BeginDemotion {
                max_blocks,
                is_draining,
            } => {
                if let Some(job) = store.begin_demotion(now, max_blocks, is_draining) {
                    let mut scratch_disk = MemoryDisk::default();
                    scratch_disk.write(&job).unwrap();
                    let keys = list_recovered_keys(&scratch_disk);
                    assert!(
                        keys.len() == job.get_blocks().len() && keys.len() <= max_blocks as usize
                    );
                    self.writes.push(job);
                    return Outcome::Began(keys);
                }
            }
            Operation::FinishOldestDemotion { is_written } if !self.writes.is_empty() => {
                let job = self.writes.remove(0);
                if is_written {
                    self.disk.write(&job).unwrap();
                }
                store.finish_demotion(now, job, is_written);
            }
            Operation::Erase => {
                if let Some(job) = store.begin_erasure(now) {
                    self.disk.erase(&job);
                    store.finish_erasure(now, job, true);
                }
            }
            Operation::BeginRead(mut target) => {
                if let Some(job) =
                    store.begin_ssd_read(now, target.get_chain(), target.blocks.clone())
                {
                    assert!(
                        job.get_blocks().start == target.blocks.start
                            && job.get_blocks().end <= target.blocks.end
                    );
                    target.blocks = job.get_blocks();
                    self.reads.push((target.clone(), job));
                    return Outcome::Began(target.get_keys().to_vec());
                }
            }
            Operation::FinishOldestRead { max_verified_count } if !self.reads.is_empty() => {
                let (target, job) = self.reads.remove(0);
                let blocks = Vec::from_iter(self.disk.read(&job).into_iter().flatten());
                assert_eq!(blocks, create_sized_blocks(target.get_keys()));
                store.finish_ssd_read(job, (0..max_verified_count).map(|_| true));
            }
            _ => {}
        }
        Outcome::Nothing
    }
}

/// Returns the keys that a store recovers from `disk`, in chain order.
fn list_recovered_keys(disk: &MemoryDisk<Block>) -> Vec<BlockKey> {
    let store = Store::<Block>::new(create_options(0, 1000), disk.recover());
    let keys_by_chain = CHAINS.iter().map(|chain| {
        let locations = store.locate(chain, 0..CHAIN_BLOCKS).into_iter();
        locations
            .flat_map(|location| slice_chain(chain, &location.blocks))
            .copied()
            .collect()
    });
    keys_by_chain.max_by_key(Vec::len).unwrap()
}
