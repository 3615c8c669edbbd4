//! Tenants' shares of the cache.

use std::time::Duration;

use kvfleet_protocol::{Block, BlockKey, CacheScope, DeletionLog, Retention, Timestamp};
use kvfleet_store::{Insertion, Store};

use crate::support::*;

const CHAIN_BLOCKS: usize = 10;

struct Cache {
    store: Store<Block>,
    now: Timestamp,
    next_seed: u64,
}

impl Cache {
    fn new(dram_blocks: u64, ssd_blocks: u64) -> Self {
        Self {
            store: Store::new(create_options(dram_blocks, ssd_blocks), Default::default()),
            now: Timestamp::ZERO,
            next_seed: 0,
        }
    }

    fn upload(&mut self, tenant: &str, chain_count: usize) -> Vec<Vec<BlockKey>> {
        let owner = DeletionLog::default().get_owner(CacheScope::new(tenant, None));
        let upload_chain = |_| {
            self.now += Duration::from_millis(100);
            self.next_seed += 1;
            let chain = extend_chain(&[], self.next_seed, CHAIN_BLOCKS);
            insert_owned_chain(&mut self.store, self.now, &chain, Retention::Home, owner);
            while let Some(job) = self.store.begin_demotion(self.now, 10, false) {
                self.store.finish_demotion(self.now, job, true);
            }
            chain
        };
        (0..chain_count).map(upload_chain).collect()
    }

    fn count_whole_chains(&self, chains: &[Vec<BlockKey>]) -> usize {
        let count_blocks = |chain: &[BlockKey]| -> usize {
            let locations = self.store.locate(chain, 0..u32::MAX);
            locations.iter().map(|location| location.blocks.len()).sum()
        };
        (chains
            .iter()
            .filter(|chain| count_blocks(chain) == CHAIN_BLOCKS))
        .count()
    }
}

#[test]
fn a_tenant_within_its_share_keeps_its_blocks_beside_a_flood_and_many_small_tenants() {
    for (dram_blocks, ssd_blocks) in [(2000, 0), (400, 2000)] {
        let mut cache = Cache::new(dram_blocks, ssd_blocks);
        (0..20).for_each(|index| _ = cache.upload(&format!("small-{index}"), 1));
        let chains = cache.upload("quiet", 80);
        let flood = cache.upload("noisy", 2000);
        assert_eq!(cache.count_whole_chains(&chains), 80);
        assert!(cache.count_whole_chains(&flood) >= 99);
    }
}

#[test]
fn a_lone_tenant_uses_the_whole_cache_until_another_takes_half() {
    let mut cache = Cache::new(2000, 0);
    let first = cache.upload("first", 300);
    assert_eq!(cache.count_whole_chains(&first[100..]), 200);
    let second = cache.upload("second", 300);
    assert!((99..=101).contains(&cache.count_whole_chains(&first)));
    assert!((99..=101).contains(&cache.count_whole_chains(&second)));
}

#[test]
fn a_share_does_not_protect_blocks_that_have_long_been_idle() {
    let mut cache = Cache::new(2000, 0);
    let chains = cache.upload("quiet", 50);
    cache.now += Duration::from_mins(31);
    cache.upload("noisy", 200);
    assert_eq!(cache.count_whole_chains(&chains), 0);
}

#[test]
fn the_bookkeeping_of_tiny_values_counts_toward_their_tenants_share() {
    for ssd_blocks in [0, 2500] {
        let mut cache = Cache {
            store: Store::new(create_charged_options(5000, ssd_blocks), Default::default()),
            ..Cache::new(1, 0)
        };
        let chains = cache.upload("reader", 175);
        let owner = DeletionLog::default().get_owner(CacheScope::new("uploader", None));
        for key in extend_chain(&[], 0, 2000) {
            cache.now += Duration::from_millis(100);
            let insertion = Insertion {
                owner: Some(owner),
                retention: Retention::Home,
                chain: &[key],
                payloads: &[create_block(key, 32)],
                first_index: 0,
            };
            let Cache { store, now, .. } = &mut cache;
            store
                .insert(*now, insertion, &mut Default::default())
                .unwrap();
            while let Some(job) = store.begin_demotion(*now, 10, false) {
                store.finish_demotion(*now, job, true);
            }
        }
        assert!(cache.store.get_counters().evicted_dram_blocks > 0);
        assert_eq!(
            cache.count_whole_chains(&chains),
            175,
            "ssd_blocks = {ssd_blocks}"
        );
    }
}
