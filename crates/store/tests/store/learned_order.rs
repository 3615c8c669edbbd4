//! Learned eviction and admission against LRU.

use kvfleet_config::BlockOrder;
use kvfleet_protocol::{Block, BlockOwner, CacheScope, ChainHistory, Retention, Timestamp};
use kvfleet_store::{MemoryDisk, RecoveredDisk, Store, StoreOptions};
use rustc_hash::FxHashMap;

use crate::support::*;

const DOCUMENT_BLOCKS: u32 = 4;

/// A store that gets one request a second, and what a scheduler remembers of each document.
struct Cache {
    store: Store<Block>,
    disk: MemoryDisk<Block>,
    second: u64,
    uses: FxHashMap<u64, (u8, Timestamp)>,
    /// The SSD writes one document in this many seconds.
    write_seconds: u64,
}

impl Cache {
    fn new(order: BlockOrder, dram_documents: u64, ssd_documents: u64) -> Self {
        let [dram_blocks, ssd_blocks] =
            [dram_documents, ssd_documents].map(|count| count * u64::from(DOCUMENT_BLOCKS));
        let options = StoreOptions {
            eviction: order,
            ssd_admission: order,
            ..create_options(dram_blocks, ssd_blocks)
        };
        Self {
            store: Store::new(options, RecoveredDisk::default()),
            disk: MemoryDisk::default(),
            second: 0,
            uses: FxHashMap::default(),
            write_seconds: 1,
        }
    }

    /// Returns whether the document was cached.
    fn request_document(&mut self, tenant: &str, document: u64) -> bool {
        self.second += 1;
        let (store, now) = (&mut self.store, convert_seconds(self.second));
        let chain = extend_chain(&[], document, DOCUMENT_BLOCKS as usize);
        let locations = store.locate(&chain, 0..DOCUMENT_BLOCKS);
        let is_hit = locations
            .iter()
            .map(|location| location.blocks.len())
            .sum::<usize>()
            == chain.len();
        store.retain(now, &chain, 0..DOCUMENT_BLOCKS, Retention::Home);
        if !is_hit {
            let owner = BlockOwner {
                scope: CacheScope::new(tenant, None),
                ..BlockOwner::default()
            };
            insert_owned_chain(store, now, &chain, Retention::Home, owner);
        }
        let (use_count, used_at) = self.uses.entry(document).or_default();
        let history = ChainHistory {
            lifetime: None,
            session_hash: None,
            use_count: *use_count,
            reused_block_count: DOCUMENT_BLOCKS,
            idle_for: now - *used_at,
        };
        (*use_count, *used_at) = (use_count.saturating_add(1), now);
        store.apply_history(&chain, 0..DOCUMENT_BLOCKS, history);
        store.update_ranks(now);
        if self.second.is_multiple_of(self.write_seconds) {
            let mut block_count = DOCUMENT_BLOCKS;
            while block_count > 0
                && let Some(job) = store.begin_demotion(now, block_count, false)
            {
                block_count -= job.get_blocks().len() as u32;
                self.disk.write(&job).unwrap();
                store.finish_demotion(now, job, true);
            }
        }
        is_hit
    }

    fn measure_hit_ratio(&mut self, tenant: &str, documents: impl IntoIterator<Item = u64>) -> f64 {
        let hits = Vec::from_iter(
            documents
                .into_iter()
                .map(|document| f64::from(self.request_document(tenant, document))),
        );
        hits.iter().sum::<f64>() / hits.len() as f64
    }
}

#[test]
fn a_loop_that_exceeds_the_store_by_half_hits_even_after_it_changes() {
    for (dram_documents, ssd_documents) in [(40, 360), (50, 470), (400, 0)] {
        for (order, expected) in [
            (BlockOrder::Lru, 0.0..0.01),
            (BlockOrder::Learned, 0.4..0.67),
        ] {
            let mut cache = Cache::new(order, dram_documents, ssd_documents);
            for first in [0, 10_000] {
                let documents = first..first + (dram_documents + ssd_documents) * 3 / 2;
                let ratios = [(); 20].map(|()| cache.measure_hit_ratio("a", documents.clone()));
                assert!(
                    expected.contains(&(ratios[4..].iter().sum::<f64>() / 16.0)),
                    "{ssd_documents}: {ratios:.2?}"
                );
            }
        }
    }
}

#[test]
fn a_scan_does_not_evict_frequent_documents() {
    for (order, expected) in [(BlockOrder::Lru, 0.0), (BlockOrder::Learned, 1.0)] {
        let mut cache = Cache::new(order, 20, 80);
        cache.measure_hit_ratio("a", (0..100).map(|index| index % 5));
        cache.measure_hit_ratio("a", 100..300);
        assert_eq!(cache.measure_hit_ratio("a", 0..5), expected);
    }
}

#[test]
fn a_tenant_within_its_share_keeps_blocks_of_little_value() {
    let mut cache = Cache::new(BlockOrder::Learned, 100, 1900);
    cache.measure_hit_ratio("a", (0..12_000).map(|index| index % 3000));
    cache.measure_hit_ratio("b", 5000..5050);
    cache.measure_hit_ratio("a", 0..3000);
    assert_eq!(cache.measure_hit_ratio("b", 5000..5050), 1.0);
}

#[test]
fn a_slow_ssd_gets_the_documents_that_return() {
    let [lru_ratio, learned_ratio] = [BlockOrder::Lru, BlockOrder::Learned].map(|order| {
        let mut cache = Cache::new(order, 40, 400);
        cache.write_seconds = 21;
        // Every fourth request is one of ten about a document, 200 s apart.
        let get_document = |index: u64| match index % 4 {
            0 => 1_000_000 + index / 2000 * 200 + index % 200,
            _ => index,
        };
        let hit_ratio = cache.measure_hit_ratio("a", (0..20_000).map(get_document));
        // The records have the blocks' last use, so none expires at a restart.
        let mut restarted = Store::<Block>::new(*cache.store.get_options(), cache.disk.recover());
        restarted.expire_blocks(convert_seconds(cache.second));
        assert!(restarted.get_digest().ssd.block_count >= cache.store.get_digest().ssd.block_count);
        hit_ratio
    });
    assert!(
        learned_ratio > 1.5 * lru_ratio,
        "{learned_ratio} against {lru_ratio}"
    );
}
