//! Chains, payloads and an index mirror for the tests.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{
    Block, BlockKey, BlockOwner, BlockRange, ExtentEvent, Payload, Retention, StoreDigest, Tier,
    Timestamp,
};
use kvfleet_store::{Insertion, ReservedBytes, Store, StoreOptions};
use proptest::test_runner::{Config, RngSeed};
use twox_hash::XxHash3_64;

pub const BLOCK_BYTES: u64 = 64;

/// Like [`create_options`], with the setting of a worker.
pub fn create_charged_options(dram_blocks: u64, ssd_blocks: u64) -> StoreOptions {
    StoreOptions {
        charges_bookkeeping: true,
        ..create_options(dram_blocks, ssd_blocks)
    }
}

pub fn create_options(dram_blocks: u64, ssd_blocks: u64) -> StoreOptions {
    StoreOptions {
        block_bytes: BLOCK_BYTES,
        dram_bytes: dram_blocks * BLOCK_BYTES,
        // The capacities of these tests are smaller than the bookkeeping of one value.
        charges_bookkeeping: false,
        ssd_bytes: ssd_blocks * BLOCK_BYTES,
        drive_count: 1,
        max_outstanding_writes: u32::MAX,
        max_idle_age: Duration::from_hours(24),
        share_protection: Duration::from_mins(30),
        eviction: BlockOrder::Lru,
        ssd_admission: BlockOrder::Lru,
        wear_budget_bytes: None,
        wear_period: Duration::from_hours(24),
    }
}

/// `PROPTEST_CASES` overrides `case_count`.
pub fn create_proptest_config(case_count: u32) -> Config {
    Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::with_cases(case_count)
    }
}

pub fn convert_seconds(seconds: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_secs(seconds)
}

pub fn create_surplus(seconds: u64) -> Retention {
    Retention::Surplus {
        keep_for: Duration::from_secs(seconds),
    }
}

/// Returns `prefix` extended to `block_count` keys that depend on `seed`.
pub fn extend_chain(prefix: &[BlockKey], seed: u64, block_count: usize) -> Vec<BlockKey> {
    let mut chain = prefix.to_vec();
    while chain.len() < block_count {
        let parent = chain.last().map_or([0; 16], |key| key.0);
        let [high, low] = [seed, !seed].map(|seed| XxHash3_64::oneshot_with_seed(seed, &parent));
        chain.push(BlockKey::from_bits(
            u128::from(high) << 64 | u128::from(low),
        ));
    }
    chain
}

pub fn create_block(key: BlockKey, byte_count: u64) -> Block {
    let bytes: Vec<u8> = key
        .0
        .into_iter()
        .cycle()
        .take(byte_count as usize)
        .collect();
    Block::seal(key, bytes.into())
}

pub fn create_blocks(keys: &[BlockKey]) -> Vec<Block> {
    keys.iter()
        .map(|&key| create_block(key, BLOCK_BYTES))
        .collect()
}

pub fn insert_chain(
    store: &mut Store<Block>,
    now: Timestamp,
    chain: &[BlockKey],
    retention: Retention,
) {
    insert_owned_chain(store, now, chain, retention, BlockOwner::default());
}

pub fn insert_owned_chain(
    store: &mut Store<Block>,
    now: Timestamp,
    chain: &[BlockKey],
    retention: Retention,
    owner: BlockOwner,
) {
    let mut reserved = ReservedBytes::default();
    store
        .insert(
            now,
            Insertion {
                chain,
                first_index: 0,
                payloads: &create_blocks(chain),
                owner: Some(owner),
                retention,
            },
            &mut reserved,
        )
        .unwrap();
}

pub fn locate_tier<P: Payload>(
    store: &Store<P>,
    chain: &[BlockKey],
    tier: Tier,
) -> Vec<(u32, u32)> {
    let locations = store.locate(chain, 0..u32::MAX).into_iter();
    let ranges = locations
        .filter(|location| location.tier == tier)
        .map(|location| location.blocks);
    ranges.map(|blocks| (blocks.start, blocks.end)).collect()
}

pub fn slice_chain<'a>(chain: &'a [BlockKey], blocks: &BlockRange) -> &'a [BlockKey] {
    &chain[blocks.start as usize..blocks.end as usize]
}

/// Whether each copy is a home copy, by tier and fingerprint.
pub type Copies = BTreeMap<(Tier, u32), bool>;

/// Replays events as a scheduler does.
#[derive(Default)]
pub struct Mirror {
    extents: BTreeMap<(Tier, u64), (Vec<u32>, bool)>,
    /// Only a mirror that has a whole snapshot must know every extent that an event names.
    pub is_partial: bool,
}

impl Mirror {
    pub fn apply_events(&mut self, events: &[ExtentEvent]) {
        for event in events {
            match *event {
                ExtentEvent::Stored {
                    tier,
                    head,
                    offset: 0,
                    ref fingerprints,
                    is_home,
                    ..
                } => {
                    assert!(!fingerprints.is_empty());
                    self.extents
                        .insert((tier, head), (fingerprints.clone(), is_home));
                }
                ExtentEvent::Stored {
                    tier,
                    head,
                    offset,
                    ref fingerprints,
                    is_home,
                    ..
                } => {
                    let Some(extent) = self.extents.get_mut(&(tier, head)) else {
                        assert!(self.is_partial, "unknown extent in {event:?}");
                        continue;
                    };
                    assert_eq!(extent.0.len(), offset as usize);
                    extent.0.extend(fingerprints);
                    extent.1 = is_home;
                }
                ExtentEvent::Truncated {
                    tier,
                    head,
                    block_count,
                } => {
                    let Some(mut extent) = self.extents.remove(&(tier, head)) else {
                        assert!(self.is_partial, "unknown extent in {event:?}");
                        continue;
                    };
                    assert!(extent.0.len() > block_count as usize);
                    extent.0.truncate(block_count as usize);
                    self.extents
                        .extend((block_count > 0).then_some(((tier, head), extent)));
                }
            }
        }
    }

    pub fn list_copies(&self) -> Copies {
        let mut copies = Copies::new();
        for (&(tier, _), (fingerprints, is_home)) in &self.extents {
            for &fingerprint in fingerprints {
                let previous = copies.insert((tier, fingerprint), *is_home);
                assert_eq!(previous, None, "a block is in two extents of one tier");
            }
        }
        copies
    }

    pub fn compute_digest(&self) -> StoreDigest {
        let mut digest = StoreDigest::default();
        for (tier, fingerprint) in self.list_copies().into_keys() {
            let tier_digest = match tier {
                Tier::Dram => &mut digest.dram,
                Tier::Ssd => &mut digest.ssd,
            };
            tier_digest.block_count += 1;
            tier_digest.fingerprint_sum += u64::from(fingerprint);
        }
        digest
    }
}
