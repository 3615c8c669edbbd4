//! Compares the store with a model that keeps one entry for each block.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_protocol::{BlockKey, Retention, Tier, Timestamp, WorkerLoad};
use kvfleet_store::{Locations, MemoryDisk, SnapshotCursor, StoreOptions};
use proptest::prelude::*;

use crate::operations::*;
use crate::support::*;

/// The fixed bookkeeping of an extent with pool values.
const EXTENT_OVERHEAD_BYTES: u64 = 768;
/// Upper bounds of the bookkeeping of one value, and of the spans that one operation splits off.
const VALUE_OVERHEAD_BYTES: u64 = 192;
const SPLIT_OVERHEAD_BYTES: u64 = 192;

#[derive(Clone, Default)]
struct ModelBlock {
    dram: Option<Retention>,
    is_on_ssd: bool,
    pin_count: u32,
    last_use: Timestamp,
}

impl ModelBlock {
    fn get_tier(&self) -> Option<Tier> {
        (self.dram.map(|_| Tier::Dram)).or(self.is_on_ssd.then_some(Tier::Ssd))
    }

    fn apply_retention(&mut self, retention: Retention) {
        self.dram = Some(match (self.dram.unwrap_or(retention), retention) {
            (Retention::Surplus { keep_for: old }, Retention::Surplus { keep_for: new }) => {
                Retention::Surplus {
                    keep_for: old.max(new),
                }
            }
            _ => Retention::Home,
        });
    }

    /// The lowest is evicted from DRAM first.
    fn get_priority(&self, now: Timestamp, is_over_share: bool) -> Option<(u32, Timestamp)> {
        let priority = match self.dram? {
            Retention::Surplus { keep_for } => {
                let expiry = self.last_use + keep_for;
                (if expiry <= now || is_over_share { 0 } else { 2 }, expiry)
            }
            Retention::Flex => unreachable!("flex.rs tests these copies"),
            Retention::Home => (if self.is_on_ssd { 1 } else { 3 }, self.last_use),
        };
        (self.pin_count == 0).then_some(priority)
    }
}

struct Model {
    options: StoreOptions,
    blocks: BTreeMap<BlockKey, ModelBlock>,
    reserved_bytes: u64,
    /// The store's figure before the operation.
    bookkeeping_bytes: u64,
    pins: Vec<(Target, Vec<BlockKey>)>,
    writes: Vec<Vec<BlockKey>>,
    reads: Vec<Vec<BlockKey>>,
}

impl Model {
    fn new(options: StoreOptions) -> Self {
        let keys = CHAINS.iter().flatten();
        Self {
            options,
            blocks: keys.map(|&key| (key, ModelBlock::default())).collect(),
            reserved_bytes: 0,
            bookkeeping_bytes: 0,
            pins: Vec::new(),
            writes: Vec::new(),
            reads: Vec::new(),
        }
    }

    fn update_blocks(&mut self, keys: &[BlockKey], mut update: impl FnMut(&mut ModelBlock)) {
        keys.iter()
            .for_each(|key| update(self.blocks.get_mut(key).unwrap()));
    }

    fn record_use(&mut self, now: Timestamp, target: &Target) {
        let prefix = &target.get_chain()[..target.blocks.end as usize];
        self.update_blocks(prefix, |block| block.last_use = now);
    }

    fn sum_dram_bytes(&self, is_counted: impl Fn(&ModelBlock) -> bool) -> u64 {
        let blocks = self
            .blocks
            .iter()
            .filter(|(_, block)| block.dram.is_some() && is_counted(block));
        blocks.map(|(&key, _)| get_block_bytes(key)).sum()
    }

    fn list_missing_keys(&self, tier: Tier, copies: &Copies) -> Vec<BlockKey> {
        let is_held = |block: &ModelBlock| match tier {
            Tier::Dram => block.dram.is_some(),
            Tier::Ssd => block.is_on_ssd,
        };
        let keys = self
            .blocks
            .iter()
            .filter(|(_, block)| is_held(block))
            .map(|(&key, _)| key);
        keys.filter(|key| !copies.contains_key(&(tier, key.to_fingerprint())))
            .collect()
    }

    /// Searches for an order of `keys` in which each is a tail of the lowest priority in its turn.
    /// Ties matter, because a victim's size decides when surplus copies are back within their share.
    fn evict_in_permitted_order(&mut self, now: Timestamp, keys: &[BlockKey]) -> bool {
        let surplus_bytes = self.sum_dram_bytes(|block| block.dram != Some(Retention::Home));
        let is_over_share = surplus_bytes > self.options.dram_bytes * 15 / 100;
        let get_priority = |key: &BlockKey| self.blocks[key].get_priority(now, is_over_share);
        let lowest = self.blocks.keys().filter_map(get_priority).min();
        let has_equal_descendant = |key: &BlockKey| {
            let mut tails = CHAINS
                .iter()
                .map(|chain| chain.iter().skip_while(|other| *other != key).skip(1));
            tails.any(|mut tail| tail.any(|other| get_priority(other) == lowest))
        };
        let mut victims = keys.to_vec();
        victims.retain(|key| {
            lowest.is_some() && get_priority(key) == lowest && !has_equal_descendant(key)
        });
        keys.is_empty()
            || victims.into_iter().any(|victim| {
                let retention = self.blocks[&victim].dram;
                self.update_blocks(&[victim], |block| block.dram = None);
                let remaining_keys: Vec<_> =
                    keys.iter().copied().filter(|&key| key != victim).collect();
                let is_permitted = self.evict_in_permitted_order(now, &remaining_keys);
                self.update_blocks(&[victim], |block| {
                    block.dram = retention.filter(|_| !is_permitted)
                });
                is_permitted
            })
    }

    /// Checks that the blocks which `copies` lacks were evicted in a permitted order, tail first
    /// and only while needed. Returns whether `byte_count` bytes could be reserved.
    /// The bookkeeping of `value_count` inserted values needs memory too.
    fn reserve_bytes(
        &mut self,
        now: Timestamp,
        byte_count: u64,
        value_count: u64,
        copies: &Copies,
    ) -> bool {
        let limit = self.options.dram_bytes - self.reserved_bytes;
        if self.sum_dram_bytes(|block| block.pin_count > 0) + byte_count > limit {
            return false;
        }
        let evicted_keys = self.list_missing_keys(Tier::Dram, copies);
        let largest_bytes = evicted_keys.iter().map(|&key| get_block_bytes(key)).max();
        assert!(
            self.evict_in_permitted_order(now, &evicted_keys),
            "wrong victims"
        );
        let free_bytes = limit - self.sum_dram_bytes(|_| true) - byte_count;
        let min_overhead_bytes = value_count.min(1) * EXTENT_OVERHEAD_BYTES;
        assert!(
            free_bytes >= min_overhead_bytes
                || self.sum_dram_bytes(|block| block.pin_count == 0) == 0,
            "too few victims"
        );
        let split_bytes = self.bookkeeping_bytes.min(SPLIT_OVERHEAD_BYTES);
        let max_overhead_bytes = self.bookkeeping_bytes
            + split_bytes
            + min_overhead_bytes
            + value_count * VALUE_OVERHEAD_BYTES;
        assert!(
            largest_bytes
                .is_none_or(|largest_bytes| free_bytes < largest_bytes + max_overhead_bytes),
            "too many victims"
        );
        self.reserved_bytes += byte_count;
        true
    }

    fn apply_operation(
        &mut self,
        now: Timestamp,
        operation: &Operation,
        outcome: Outcome,
        copies: &Copies,
    ) {
        match (operation, outcome) {
            (Operation::Insert(target, retention), Outcome::IsAccepted(is_accepted)) => {
                self.record_use(now, target);
                let keys = target.get_keys();
                let new_keys = keys.iter().filter(|key| self.blocks[key].dram.is_none());
                let new_bytes: u64 = new_keys.map(|&key| get_block_bytes(key)).sum();
                self.update_blocks(keys, |block| block.pin_count += 1);
                let shortfall = new_bytes.saturating_sub(self.reserved_bytes);
                let charged_values = keys.iter().filter(|&&key| {
                    self.options.charges_bookkeeping && get_block_bytes(key) != BLOCK_BYTES
                });
                let value_count = charged_values.count() as u64;
                assert_eq!(
                    is_accepted,
                    (shortfall == 0 && (new_bytes == 0 || value_count == 0))
                        || self.reserve_bytes(now, shortfall, value_count, copies)
                );
                self.update_blocks(keys, |block| block.pin_count -= 1);
                if is_accepted {
                    self.reserved_bytes -= new_bytes;
                    self.update_blocks(keys, |block| block.apply_retention(*retention));
                }
            }
            (Operation::Retain(target, retention), _) => {
                self.record_use(now, target);
                self.update_blocks(target.get_keys(), |block| {
                    if block.dram.is_some() {
                        block.apply_retention(*retention);
                    }
                });
            }
            (Operation::Remove(target, includes_home), _) => {
                self.update_blocks(target.get_keys(), |block| {
                    if block.pin_count == 0 {
                        block.dram = block
                            .dram
                            .filter(|&retention| !includes_home && retention == Retention::Home);
                        block.is_on_ssd &= !includes_home;
                    }
                })
            }
            (Operation::Pin(target), Outcome::Pinned(locations)) => {
                self.record_use(now, target);
                self.check_locations(target, &locations);
                let mut keys = target.get_keys().to_vec();
                keys.retain(|key| self.blocks[key].get_tier().is_some());
                self.update_blocks(&keys, |block| block.pin_count += 1);
                self.pins.push((target.clone(), keys));
            }
            (Operation::UnpinOldest, _) if !self.pins.is_empty() => {
                let (target, keys) = self.pins.remove(0);
                self.record_use(now, &target);
                self.update_blocks(&keys, |block| block.pin_count -= 1);
            }
            (Operation::Reserve(byte_count), Outcome::IsAccepted(is_accepted)) => {
                assert_eq!(is_accepted, self.reserve_bytes(now, *byte_count, 0, copies));
            }
            (Operation::Release, _) => self.reserved_bytes = 0,
            (Operation::BeginDemotion { is_draining, .. }, outcome) => {
                if *is_draining {
                    self.skip_outranked_copies(copies);
                }
                self.evict_ssd(copies);
                if let Outcome::Began(keys) = outcome {
                    self.update_blocks(&keys, |block| {
                        assert!(block.dram == Some(Retention::Home) && !block.is_on_ssd);
                        block.pin_count += 1;
                    });
                    self.writes.push(keys);
                }
            }
            (Operation::FinishOldestDemotion { is_written }, _) if !self.writes.is_empty() => {
                let keys = self.writes.remove(0);
                self.update_blocks(&keys, |block| {
                    block.pin_count -= 1;
                    block.is_on_ssd = *is_written;
                });
            }
            (Operation::BeginRead(target), outcome) => {
                self.record_use(now, target);
                let Outcome::Began(keys) = outcome else {
                    return assert!(!self.blocks[&target.get_keys()[0]].is_on_ssd);
                };
                self.update_blocks(&keys, |block| {
                    assert!(block.is_on_ssd);
                    block.pin_count += 1;
                });
                self.reads.push(keys);
            }
            (Operation::FinishOldestRead { max_verified_count }, _) if !self.reads.is_empty() => {
                let keys = self.reads.remove(0);
                self.update_blocks(&keys, |block| block.pin_count -= 1);
                let failed_keys = keys.get(*max_verified_count as usize..).unwrap_or_default();
                self.update_blocks(failed_keys, |block| block.is_on_ssd = false);
            }
            _ => {}
        }
    }

    /// Checks that the home copies which `copies` has as surplus were unwritten, and no newer than the
    /// SSD copies that they could have displaced.
    fn skip_outranked_copies(&mut self, copies: &Copies) {
        let evictable =
            (self.blocks.values()).filter(|block| block.is_on_ssd && block.pin_count == 0);
        let oldest_use = evictable.map(|block| block.last_use).min();
        for (key, block) in &mut self.blocks {
            if block.dram == Some(Retention::Home)
                && copies.get(&(Tier::Dram, key.to_fingerprint())) == Some(&false)
            {
                assert!(!block.is_on_ssd && Some(block.last_use) <= oldest_use);
                block.dram = Some(create_surplus(0));
            }
        }
    }

    /// Checks that the SSD copies which `copies` lacks were the least recently used unpinned ones.
    fn evict_ssd(&mut self, copies: &Copies) {
        let mut newest_use = Timestamp::ZERO;
        self.update_blocks(&self.list_missing_keys(Tier::Ssd, copies), |block| {
            assert_eq!(block.pin_count, 0);
            block.is_on_ssd = false;
            newest_use = newest_use.max(block.last_use);
        });
        let mut evictable = self
            .blocks
            .values()
            .filter(|block| block.is_on_ssd && block.pin_count == 0);
        assert!(evictable.all(|block| block.last_use >= newest_use));
    }

    fn check_locations(&self, target: &Target, locations: &Locations) {
        for (block_index, key) in target.blocks.clone().zip(target.get_keys()) {
            let location = locations
                .iter()
                .find(|location| location.blocks.contains(&block_index));
            assert_eq!(
                location.map(|location| location.tier),
                self.blocks[key].get_tier()
            );
        }
    }

    fn list_copies(&self) -> Copies {
        let mut copies = Copies::new();
        for (key, block) in &self.blocks {
            let dram = block
                .dram
                .map(|retention| (Tier::Dram, retention == Retention::Home));
            for (tier, is_home) in dram
                .into_iter()
                .chain(block.is_on_ssd.then_some((Tier::Ssd, true)))
            {
                copies.insert((tier, key.to_fingerprint()), is_home);
            }
        }
        copies
    }

    fn check_load(&self, load: &WorkerLoad) {
        let is_home = |block: &ModelBlock| block.dram == Some(Retention::Home);
        assert_eq!(
            load.dram_used_bytes,
            self.sum_dram_bytes(|_| true) + self.reserved_bytes
        );
        assert_eq!(
            load.dram_pinned_bytes,
            self.sum_dram_bytes(|block| block.pin_count > 0) + self.reserved_bytes
        );
        assert_eq!(load.dram_home_bytes, self.sum_dram_bytes(is_home));
        assert_eq!(
            load.dram_dirty_bytes,
            self.sum_dram_bytes(|block| is_home(block) && !block.is_on_ssd)
        );
        assert!(load.dram_used_bytes <= self.options.dram_bytes);
        assert!(
            load.ssd_used_bytes <= load.ssd_usable_bytes
                && load.ssd_usable_bytes <= self.options.ssd_bytes
        );
    }
}

fn generate_steps() -> impl Strategy<Value = Vec<(u64, Operation, u8)>> {
    prop::collection::vec((0..3u64, generate_operation(), any::<u8>()), 1..200)
}

/// Returns options with and without `charges_bookkeeping`. A worker has it, and then needs more DRAM
/// for the same blocks.
fn generate_options(
    dram_blocks: u64,
    charged_dram_blocks: std::ops::Range<u64>,
) -> impl Strategy<Value = [StoreOptions; 2]> {
    charged_dram_blocks.prop_map(move |charged| {
        [
            create_options(dram_blocks, 30),
            create_charged_options(charged, 30),
        ]
    })
}

fn compare_with_model(
    options: StoreOptions,
    steps: Vec<(u64, Operation, u8)>,
) -> Result<(), TestCaseError> {
    let mut driver = Driver::new(options, MemoryDisk::default());
    let (mut model, mut mirror, mut now) =
        (Model::new(options), Mirror::default(), Timestamp::ZERO);
    for (seconds, operation, _) in steps {
        now += Duration::from_secs(seconds);
        let outcome = driver.apply_operation(now, &operation);
        let is_reserved = matches!(
            (&operation, &outcome),
            (Operation::Reserve(1..), Outcome::IsAccepted(true))
        );
        mirror.apply_events(&driver.store.take_events());
        let copies = mirror.list_copies();
        model.apply_operation(now, &operation, outcome, &copies);
        prop_assert_eq!(&copies, &model.list_copies());
        prop_assert_eq!(driver.store.get_digest(), mirror.compute_digest());
        for chain_index in 0..CHAINS.len() {
            let target = Target {
                chain_index,
                blocks: 0..CHAIN_BLOCKS,
            };
            model.check_locations(
                &target,
                &driver.store.locate(target.get_chain(), 0..CHAIN_BLOCKS),
            );
        }
        let mut load = WorkerLoad::default();
        driver.store.fill_load(now, &mut load);
        if options.charges_bookkeeping {
            let has_evictable_block = model.sum_dram_bytes(|block| block.pin_count == 0) > 0;
            prop_assert!(
                !(is_reserved && has_evictable_block) || load.dram_used_bytes <= options.dram_bytes
            );
            let bookkeeping_bytes = driver.store.get_bookkeeping_bytes();
            let has_value = (model.blocks.iter()).any(|(&key, block)| {
                get_block_bytes(key) != BLOCK_BYTES && block.get_tier().is_some()
            });
            let is_empty = copies.is_empty() && driver.store.get_pin_count() == 0;
            prop_assert!(!has_value || bookkeeping_bytes > 0);
            prop_assert!(!is_empty || bookkeeping_bytes == 0);
            load.dram_used_bytes -= bookkeeping_bytes;
            model.bookkeeping_bytes = bookkeeping_bytes;
        }
        model.check_load(&load);
    }
    prop_assert_eq!(driver.store.get_counters().pin_violation_count, 0);
    Ok(())
}

proptest! {
    #![proptest_config(create_proptest_config(500))]

    #[test]
    fn store_agrees_with_the_block_model(dram_blocks in 4..48u64, ssd_blocks in 0..40u64, steps in generate_steps()) {
        compare_with_model(create_options(dram_blocks, ssd_blocks), steps)?;
    }

    /// The size of the bookkeeping depends on the extents, so the model takes it from the store.
    #[test]
    fn charged_bookkeeping_keeps_pins_and_capacities(dram_blocks in 16..200u64, ssd_blocks in 0..60u64, steps in generate_steps()) {
        compare_with_model(create_charged_options(dram_blocks, ssd_blocks), steps)?;
    }

    /// One store reports after every operation. Its twin reports seldom, and a second mirror of the
    /// twin resyncs in slices.
    #[test]
    fn coalesced_events_and_snapshots_give_the_same_mirror(settings in generate_options(30, 30..200), steps in generate_steps()) {
        for options in settings {
            let [mut eager, mut lazy] = [(); 2].map(|()| Driver::new(options, MemoryDisk::default()));
            let [mut expected, mut live, mut resynced] = [(); 3].map(|()| Mirror::default());
            let (mut cursor, mut now) = (SnapshotCursor::default(), Timestamp::ZERO);
            for (seconds, operation, choice) in steps.clone() {
                now += Duration::from_secs(seconds);
                eager.apply_operation(now, &operation);
                lazy.apply_operation(now, &operation);
                expected.apply_events(&eager.store.take_events());
                let mut events = Vec::new();
                if choice % 4 == 0 {
                    events = lazy.store.take_events();
                    live.apply_events(&events);
                    prop_assert_eq!(live.list_copies(), expected.list_copies());
                }
                if choice < 8 {
                    (cursor, resynced) = Default::default();
                    resynced.is_partial = true;
                }
                let is_complete = lazy.store.read_snapshot(&mut cursor, 1, &mut events);
                resynced.apply_events(&events);
                if is_complete {
                    resynced.is_partial = false;
                    prop_assert_eq!(resynced.list_copies(), live.list_copies());
                }
            }
        }
    }

    #[test]
    fn restart_recovers_every_ssd_copy(settings in generate_options(24, 500..600), steps in generate_steps(), later_steps in generate_steps()) {
        for options in settings {
            let mut driver = Driver::new(options, MemoryDisk::default());
            let (mut before, mut after, mut now) = (Mirror::default(), Mirror::default(), Timestamp::ZERO);
            for (seconds, operation, _) in steps.clone() {
                now += Duration::from_secs(seconds);
                driver.apply_operation(now, &operation);
            }
            before.apply_events(&driver.store.take_events());
            // Evicted values of one size would otherwise return, and displace those of another.
            driver.apply_operation(now + Duration::from_mins(1), &Operation::Erase);

            let mut driver = Driver::new(options, driver.disk);
            let mut events = driver.store.take_events();
            prop_assert!(events.is_empty());
            prop_assert!(driver.store.read_snapshot(&mut SnapshotCursor::default(), u32::MAX, &mut events));
            after.apply_events(&events);
            let recovered = after.list_copies();
            prop_assert!(before.list_copies().keys().all(|copy| copy.0 == Tier::Dram || recovered.contains_key(copy)));
            for (seconds, operation, _) in later_steps.clone() {
                now += Duration::from_secs(seconds);
                driver.apply_operation(now, &operation);
            }
            after.apply_events(&driver.store.take_events());
            prop_assert_eq!(driver.store.get_digest(), after.compute_digest());
        }
    }
}
