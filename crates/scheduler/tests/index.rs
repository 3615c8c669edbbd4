//! The block index against a model that keeps every extent's keys in a list.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::{create_stored_event, extend_chain};
use kvfleet_protocol::{BlockKey, ExtentEvent, StoreDigest, Tier};
use kvfleet_scheduler::WorkerIndex;
use kvfleet_scheduler::index::{
    BlockIndex, ChainLookup, Holding, IndexSize, SAMPLED_HOLDERS_PER_CLASS,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

struct ModelExtent {
    /// From block 0 to the extent's last block.
    chain: Vec<BlockKey>,
    start: u32,
    is_home: bool,
}

#[derive(Default)]
struct Model {
    extents: BTreeMap<(WorkerIndex, Tier, u64), ModelExtent>,
    suspended_workers: BTreeSet<WorkerIndex>,
}

impl Model {
    fn find_holdings(&self, chain: &[BlockKey]) -> Vec<Holding> {
        let mut holdings = Vec::new();
        for (&(worker, tier, _), extent) in &self.extents {
            let shared = std::iter::zip(chain, &extent.chain).take_while(|(a, b)| a == b);
            let blocks = extent.start..shared.count() as u32;
            if !blocks.is_empty() && !self.suspended_workers.contains(&worker) {
                holdings.push(Holding {
                    worker,
                    blocks,
                    tier,
                    is_home: extent.is_home,
                    has_lifetime: false,
                });
            }
        }
        holdings
    }

    fn get_digest(&self, worker: WorkerIndex) -> StoreDigest {
        let mut digest = StoreDigest::default();
        for (&(_, tier, _), extent) in self.extents.iter().filter(|(key, _)| key.0 == worker) {
            let digest = match tier {
                Tier::Dram => &mut digest.dram,
                Tier::Ssd => &mut digest.ssd,
            };
            for key in &extent.chain[extent.start as usize..] {
                digest.block_count += 1;
                digest.fingerprint_sum += u64::from(key.to_fingerprint());
            }
        }
        digest
    }
}

struct Scenario {
    random: Xoshiro256PlusPlus,
    worker_count: u32,
    chains: Vec<Vec<BlockKey>>,
    index: BlockIndex,
    model: Model,
}

impl Scenario {
    fn new(seed: u64, worker_count: u32, max_growth: usize) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut chains = vec![Vec::new()];
        for content in 1..=12 {
            let parent = chains.choose(&mut random).unwrap();
            let prefix = &parent[..random.random_range(0..=parent.len())];
            chains.push(extend_chain(
                prefix,
                content,
                random.random_range(1..=max_growth),
            ));
        }
        chains.remove(0);
        let mut index = BlockIndex::new(24);
        for worker in 0..worker_count {
            index.add_worker(worker);
        }
        Self {
            random,
            worker_count,
            chains,
            index,
            model: Model::default(),
        }
    }

    /// Creates or replaces an extent, or continues one along any chain that shares its head.
    fn store_blocks(&mut self, worker: WorkerIndex) {
        let chain = self.chains.choose(&mut self.random).unwrap();
        let length = chain.len() as u32;
        let start = *[0, 0, 1.min(length - 1), self.random.random_range(0..length)]
            .choose(&mut self.random)
            .unwrap();
        let tier = *[Tier::Dram, Tier::Ssd].choose(&mut self.random).unwrap();
        let is_home = tier == Tier::Ssd || self.random.random();
        let key = (worker, tier, chain[start as usize].to_head_fingerprint());
        let shared_end = self.model.extents.get(&key).map_or(start, |extent| {
            std::iter::zip(chain, &extent.chain)
                .take_while(|(a, b)| a == b)
                .count() as u32
        });
        let first = self.random.random_range(start..=shared_end.min(length - 1));
        let end = self.random.random_range(first + 1..=length);
        let event = create_stored_event(chain, start, first..end, tier, is_home);
        self.index.apply_event(worker, event);
        let chain = chain[..end as usize].to_vec();
        self.model.extents.insert(
            key,
            ModelExtent {
                chain,
                start,
                is_home,
            },
        );
    }

    fn change_extent(&mut self) {
        let Some((&key, extent)) = self.model.extents.iter_mut().choose(&mut self.random) else {
            return;
        };
        let (worker, tier, head) = key;
        let (start, end) = (extent.start, extent.chain.len() as u32);
        let event = match self.random.random_range(0..4) {
            0 => {
                extent.is_home = tier == Tier::Ssd || !extent.is_home;
                create_stored_event(&extent.chain, start, end..end, tier, extent.is_home)
            }
            1 => {
                // It leaves a gap after the extent, so the index must ignore it.
                let longer = extend_chain(&extent.chain, 99, 3);
                create_stored_event(&longer, start, end + 1..end + 3, tier, extent.is_home)
            }
            choice => {
                let block_count = (choice - 2) * self.random.random_range(0..=end - start + 1);
                extent.chain.truncate((start + block_count) as usize);
                if block_count == 0 {
                    self.model.extents.remove(&key);
                }
                ExtentEvent::Truncated {
                    tier,
                    head,
                    block_count,
                }
            }
        };
        self.index.apply_event(worker, event);
    }

    fn run_step(&mut self) {
        let worker = self.random.random_range(0..self.worker_count);
        match self.random.random_range(0..100) {
            0..60 => self.store_blocks(worker),
            60..88 => self.change_extent(),
            88..91 => {
                self.index.add_worker(worker);
                self.model.extents.retain(|key, _| key.0 != worker);
                self.model.suspended_workers.remove(&worker);
            }
            91..94 => {
                let is_suspended = !self.model.suspended_workers.remove(&worker)
                    && self.model.suspended_workers.insert(worker);
                self.index.set_suspended(worker, is_suspended);
            }
            _ => self.index.collect_garbage(self.random.random_range(1..200)),
        }
        assert_eq!(self.index.get_digest(worker), self.model.get_digest(worker));
    }

    fn check_lookup(&mut self, lookup: &mut ChainLookup) {
        let chain = self.chains.choose(&mut self.random).unwrap();
        let prefix = &chain[..self.random.random_range(1..=chain.len())];
        let chain = extend_chain(prefix, 77, self.random.random_range(0..2));
        self.index
            .find_holdings(&chain, self.random.random(), lookup);
        let mut expected = self.model.find_holdings(&chain);

        let mut actual = Vec::new();
        for worker in 0..self.worker_count {
            self.index
                .visit_worker_holdings(lookup, worker, |holding| actual.push(holding));
        }
        let get_order = |holding: &Holding| (holding.worker, holding.tier, holding.blocks.start);
        actual.sort_by_key(get_order);
        expected.sort_by_key(get_order);
        assert_eq!(actual, expected);

        let sample = lookup.get_holdings();
        assert!(sample.is_sorted_by_key(|holding| holding.blocks.start));
        assert!(sample.iter().all(|holding| expected.contains(holding)));
        if self.worker_count as usize <= SAMPLED_HOLDERS_PER_CLASS {
            assert_eq!(sample.len(), expected.len());
        }
        for holding in &expected {
            assert!(sample.iter().any(|sampled| {
                (sampled.tier, sampled.is_home) == (holding.tier, holding.is_home)
                    && sampled.blocks.start == holding.blocks.start
                    && sampled.blocks.end >= holding.blocks.end
            }));
        }

        let block_index = self.random.random_range(0..chain.len() as u32);
        let mut actual = Vec::new();
        self.index
            .visit_block_holders(lookup, block_index, |worker, tier, is_home| {
                actual.push((worker, tier, is_home));
            });
        let mut expected: Vec<_> = (expected.iter())
            .filter(|holding| holding.blocks.contains(&block_index))
            .map(|holding| (holding.worker, holding.tier, holding.is_home))
            .collect();
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected);
    }
}

fn check_against_model(seeds: std::ops::Range<u64>, worker_count: u32, max_growth: usize) {
    for seed in seeds {
        println!("seed {seed}");
        let mut scenario = Scenario::new(seed, worker_count, max_growth);
        let mut lookup = ChainLookup::default();
        for _ in 0..600 {
            scenario.run_step();
            scenario.check_lookup(&mut lookup);
        }
        (0..worker_count).for_each(|worker| scenario.index.remove_worker(worker));
        scenario.index.collect_garbage(u32::MAX);
        assert_eq!(scenario.index.get_size(), IndexSize::default());
    }
}

#[test]
fn short_chains_on_few_workers_match_the_model() {
    check_against_model(0..150, 4, 6);
}

#[test]
fn sampled_holders_of_many_workers_match_the_model() {
    check_against_model(200..260, 60, 12);
}

#[test]
fn extents_longer_than_one_run_match_the_model() {
    check_against_model(300..310, 3, 2500);
}

#[test]
fn a_deep_holder_is_found_among_thousands_of_branches_of_block_0() {
    let system_prompt = extend_chain(&[], 1, 1);
    let create_chain = |session: u32| extend_chain(&system_prompt, u64::from(session) + 2, 5);
    let mut index = BlockIndex::default();
    for session in 0..4000 {
        let worker = session % 1000;
        // A worker holds block 0 once, so its later sessions start at block 1.
        let start = u32::from(session >= 1000);
        if start == 0 {
            index.add_worker(worker);
        }
        let event = create_stored_event(&create_chain(session), start, start..6, Tier::Dram, true);
        index.apply_event(worker, event);
    }
    let mut lookup = ChainLookup::default();
    for session in [0, 1, 999, 1000, 3999] {
        index.find_holdings(&create_chain(session), session.into(), &mut lookup);
        let holdings = lookup.get_holdings();
        assert!(holdings.len() <= SAMPLED_HOLDERS_PER_CLASS + 1);
        let deep: Vec<_> = holdings
            .iter()
            .filter(|holding| holding.blocks.end == 6)
            .collect();
        assert_eq!(deep.len(), 1);
        assert_eq!(deep[0].worker, session % 1000);
    }
}

#[test]
fn readers_of_a_hot_prefix_do_not_all_see_the_first_replicas() {
    let chain = extend_chain(&[], 1, 156);
    let mut index = BlockIndex::default();
    for worker in 0..400 {
        index.add_worker(worker);
        index.apply_event(
            worker,
            create_stored_event(&chain, 0, 0..156, Tier::Dram, false),
        );
    }
    let mut lookup = ChainLookup::default();
    let mut sample_counts = [0; 400];
    for seed in 0..5000 {
        index.find_holdings(&chain, seed, &mut lookup);
        for holding in lookup.get_holdings() {
            sample_counts[holding.worker as usize] += 1;
        }
    }
    // The mean is 100.
    assert!(
        sample_counts.iter().all(|count| (50..200).contains(count)),
        "{sample_counts:?}"
    );
}

#[test]
fn a_new_snapshot_replaces_the_retired_entries_without_a_sweep() {
    let chain = extend_chain(&[], 1, 24);
    let mut index = BlockIndex::default();
    for block_count in [24, 10] {
        index.add_worker(0);
        let event = create_stored_event(&chain, 0, 0..block_count, Tier::Ssd, true);
        index.apply_event(0, event);
    }
    assert!(!index.has_garbage());
    let mut lookup = ChainLookup::default();
    index.find_holdings(&chain, 0, &mut lookup);
    let ranges = lookup.get_holdings().iter().map(|holding| &holding.blocks);
    assert!(ranges.eq([&(0..10)]));
}

#[test]
fn index_entries_do_not_outlive_their_blocks() {
    let mut scenario = Scenario::new(7, 5, 20);
    for step in 0..300 {
        scenario.store_blocks(step % 5);
    }
    for &(worker, tier, head) in scenario.model.extents.keys() {
        assert!(scenario.index.get_size().run_count > 0);
        let event = ExtentEvent::Truncated {
            tier,
            head,
            block_count: 0,
        };
        scenario.index.apply_event(worker, event);
    }
    assert_eq!(scenario.index.get_size(), IndexSize::default());
}

#[test]
fn an_outdated_lookup_does_not_report_the_blocks_of_another_chain() {
    let [evicted, stored] = [1, 2].map(|content| extend_chain(&[], content, 10));
    let (mut index, mut lookup) = (BlockIndex::default(), ChainLookup::default());
    index.add_worker(0);
    index.apply_event(0, create_stored_event(&evicted, 0, 0..10, Tier::Dram, true));
    index.find_holdings(&evicted, 0, &mut lookup);
    let count_blocks = |index: &BlockIndex| {
        let mut block_count = 0;
        index.visit_worker_holdings(&lookup, 0, |holding| block_count += holding.blocks.len());
        block_count
    };
    assert_eq!(count_blocks(&index), 10);

    let head = evicted[0].to_head_fingerprint();
    index.apply_event(
        0,
        ExtentEvent::Truncated {
            tier: Tier::Dram,
            head,
            block_count: 0,
        },
    );
    index.apply_event(0, create_stored_event(&stored, 0, 0..10, Tier::Dram, true));
    assert_eq!(count_blocks(&index), 0);
}

#[test]
fn extents_with_colliding_heads_leave_no_entries_and_change_no_other_chain() {
    let [first, other] = [1, 2].map(|content| extend_chain(&[], content, 10));
    let head = first[0].to_head_fingerprint();
    let second = extend_chain(&[BlockKey::from_bits(u128::from(head) | 7 << 64)], 3, 9);
    let (mut index, tier) = (BlockIndex::default(), Tier::Dram);
    index.add_worker(0);
    index.add_worker(1);
    index.apply_event(0, create_stored_event(&other, 0, 0..10, tier, true));
    let expected = (index.get_size(), index.get_digest(0));
    for blocks in [0..5, 5..10] {
        for (worker, chain) in [(0, &first), (1, &second), (0, &second), (1, &first)] {
            index.apply_event(
                worker,
                create_stored_event(chain, 0, blocks.clone(), tier, true),
            );
        }
    }
    for worker in [0, 1] {
        index.apply_event(
            worker,
            ExtentEvent::Truncated {
                tier,
                head,
                block_count: 0,
            },
        );
    }
    assert_eq!((index.get_size(), index.get_digest(0)), expected);
}
