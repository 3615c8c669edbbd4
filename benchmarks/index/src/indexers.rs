//! The indexers under comparison, behind one trait.

use dynamo_kv_router::protocols::{
    ExternalSequenceBlockHash, KvCacheEvent, KvCacheEventData, KvCacheRemoveData, KvCacheStoreData,
    KvCacheStoredBlockData,
};
use dynamo_kv_router::{
    ConcurrentRadixTreeCompressed, LocalBlockHash, OverlapScores, RadixTree, RouterEvent,
    SyncIndexer, ThreadPoolIndexer,
};
use kvfleet_protocol::{BlockKey, ExtentEvent, Tier};
use kvfleet_scheduler::index::{BlockIndex, ChainLookup};

use crate::WORKER_COUNT;

/// The `create_*` functions run outside the timed sections.
pub trait Indexer {
    type Event;
    type Query;

    fn create_stored_event(worker: u32, chain: &[BlockKey]) -> Self::Event;
    fn create_removed_event(worker: u32, chain: &[BlockKey]) -> Self::Event;
    fn create_query(chain: Vec<BlockKey>) -> Self::Query;
    fn apply_events(&mut self, events: Vec<Self::Event>);
    /// Returns the number of holders and the longest match in blocks.
    fn find_matches(&mut self, query: &mut Self::Query) -> (usize, u32);
}

pub struct Kvfleet {
    index: BlockIndex,
    lookup: ChainLookup,
    sample_seed: u64,
}

impl Kvfleet {
    pub fn new() -> Self {
        let mut index = BlockIndex::default();
        for worker in 0..WORKER_COUNT {
            index.add_worker(worker);
        }
        Self {
            index,
            lookup: ChainLookup::default(),
            sample_seed: 0,
        }
    }
}

impl Indexer for Kvfleet {
    type Event = (u32, ExtentEvent);
    type Query = Vec<BlockKey>;

    fn create_stored_event(worker: u32, chain: &[BlockKey]) -> Self::Event {
        let event = ExtentEvent::Stored {
            tier: Tier::Dram,
            head: chain[0].to_head_fingerprint(),
            root: chain[0].to_fingerprint(),
            first_index: 0,
            offset: 0,
            fingerprints: chain.iter().map(|key| key.to_fingerprint()).collect(),
            is_home: true,
        };
        (worker, event)
    }

    fn create_removed_event(worker: u32, chain: &[BlockKey]) -> Self::Event {
        let head = chain[0].to_head_fingerprint();
        (
            worker,
            ExtentEvent::Truncated {
                tier: Tier::Dram,
                head,
                block_count: 0,
            },
        )
    }

    fn create_query(chain: Vec<BlockKey>) -> Self::Query {
        chain
    }

    fn apply_events(&mut self, events: Vec<Self::Event>) {
        for (worker, event) in events {
            self.index.apply_event(worker, event);
        }
    }

    /// The planner reads a sample of the holders. This counts all of them, as Dynamo does.
    fn find_matches(&mut self, chain: &mut Self::Query) -> (usize, u32) {
        self.sample_seed += 1;
        self.index
            .find_holdings(chain, self.sample_seed, &mut self.lookup);
        let mut holder_count = 0;
        self.index
            .visit_block_holders(&self.lookup, 0, |_, _, _| holder_count += 1);
        let ends = self
            .lookup
            .get_holdings()
            .iter()
            .map(|holding| holding.blocks.end);
        (holder_count, ends.max().unwrap_or(0))
    }
}

pub enum Dynamo {
    RadixTree(Box<RadixTree>),
    Concurrent(
        Box<ThreadPoolIndexer<ConcurrentRadixTreeCompressed>>,
        tokio::runtime::Runtime,
    ),
}

impl Dynamo {
    pub fn create_radix_tree() -> Self {
        Self::RadixTree(Box::new(RadixTree::new()))
    }

    pub fn create_concurrent_tree() -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let indexer = ThreadPoolIndexer::new(ConcurrentRadixTreeCompressed::new(), 1, 512);
        Self::Concurrent(Box::new(indexer), runtime)
    }
}

fn create_router_event(worker: u32, data: KvCacheEventData) -> RouterEvent {
    RouterEvent::new(
        worker.into(),
        KvCacheEvent {
            event_id: 0,
            data,
            dp_rank: 0,
        },
    )
}

fn convert_to_local_hash(key: &BlockKey) -> LocalBlockHash {
    LocalBlockHash((u128::from_le_bytes(key.0) >> 64) as u64)
}

fn convert_to_sequence_hash(key: &BlockKey) -> ExternalSequenceBlockHash {
    ExternalSequenceBlockHash(key.to_head_fingerprint())
}

impl Indexer for Dynamo {
    type Event = RouterEvent;
    type Query = Vec<LocalBlockHash>;

    fn create_stored_event(worker: u32, chain: &[BlockKey]) -> Self::Event {
        let blocks = chain.iter().map(|key| KvCacheStoredBlockData {
            block_hash: convert_to_sequence_hash(key),
            tokens_hash: convert_to_local_hash(key),
            mm_extra_info: None,
        });
        let data = KvCacheStoreData {
            parent_hash: None,
            start_position: None,
            blocks: blocks.collect(),
        };
        create_router_event(worker, KvCacheEventData::Stored(data))
    }

    fn create_removed_event(worker: u32, chain: &[BlockKey]) -> Self::Event {
        let block_hashes = chain.iter().rev().map(convert_to_sequence_hash).collect();
        create_router_event(
            worker,
            KvCacheEventData::Removed(KvCacheRemoveData { block_hashes }),
        )
    }

    fn create_query(chain: Vec<BlockKey>) -> Self::Query {
        chain.iter().map(convert_to_local_hash).collect()
    }

    fn apply_events(&mut self, events: Vec<Self::Event>) {
        match self {
            Self::RadixTree(tree) => {
                events
                    .into_iter()
                    .for_each(|event| tree.apply_event(event).unwrap());
            }
            Self::Concurrent(indexer, runtime) => {
                events
                    .into_iter()
                    .for_each(|event| indexer.enqueue_event(event).unwrap());
                runtime.block_on(indexer.flush_and_wait()).unwrap();
            }
        }
    }

    fn find_matches(&mut self, query: &mut Self::Query) -> (usize, u32) {
        let OverlapScores { scores, .. } = match self {
            Self::RadixTree(tree) => tree.find_matches(std::mem::take(query), false),
            Self::Concurrent(indexer, _) => indexer.backend().find_matches(query, false),
        };
        (scores.len(), scores.values().copied().max().unwrap_or(0))
    }
}
