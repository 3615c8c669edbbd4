//! The attempts that are planned but have not started to decode, and the blocks that they bring.

use std::collections::VecDeque;

use kvfleet_protocol::{AttemptId, BlockKey, Chain, Distance, count_common_blocks};
use rustc_hash::FxHashMap;
use slotmap::{DefaultKey, SlotMap};
use smallvec::SmallVec;

use super::accuracy::Prediction;
use super::links::LinkIndex;
use crate::PLAN_TIMEOUT;
use crate::prefetch::{prefetch_element, prefetch_value};
use crate::table::{ShardedTable, hash_identifier};
use crate::topology::LocationIndex;
use crate::{DeploymentIndex, WorkerIndex};

/// The bookings in one bucket of the table of blocks in flight: as many as fit a cache line.
const BOOKINGS_PER_BUCKET: usize = 5;
/// The size of a lossy table of recent requests. It keeps an entry for about half a second at 30,000 requests/s.
pub const BUCKET_COUNT: usize = 16_384;

#[derive(Clone, Copy, Debug)]
pub struct Participant {
    pub worker: WorkerIndex,
    pub generation: u32,
    pub location: LocationIndex,
    pub block_count: u32,
    /// When it is expected to hold `0..block_count`.
    pub ready_time: f64,
}

#[derive(Clone, Debug)]
pub struct Booking {
    pub attempt: AttemptId,
    pub deployment: DeploymentIndex,
    pub chain: Chain,
    /// As in [`kvfleet_protocol::PlanRequest`].
    pub estimate_chain: Option<Chain>,
    pub participants: SmallVec<[Participant; 4]>,
    /// The workers whose links or SSDs send blocks to the participants.
    pub senders: SmallVec<[WorkerIndex; 4]>,
    pub shared_links: SmallVec<[LinkIndex; 4]>,
    pub is_admitted: bool,
    /// The decode worker gets no blocks, so the last prefill worker's report ends it.
    pub is_prewarm: bool,
    pub expiry_time: f64,
    /// For a new request that this scheduler planned.
    pub prediction: Option<Prediction>,
}

impl Booking {
    /// Returns the last prefill worker of a prewarm.
    pub fn find_prewarm_worker(&self) -> Option<WorkerIndex> {
        self.iter_holders().nth(1).filter(|_| self.is_prewarm)
    }

    /// Returns the workers that get the whole chain.
    fn iter_holders(&self) -> impl Iterator<Item = WorkerIndex> {
        (self.participants.iter().rev().take(2)).map(|participant| participant.worker)
    }

    /// Returns the locations of `iter_holders`.
    fn iter_locations(&self) -> impl Iterator<Item = LocationIndex> {
        (self.participants.iter().rev().take(2)).map(|participant| participant.location)
    }

    fn iter_chains(&self) -> impl Iterator<Item = &Chain> {
        std::iter::once(&self.chain).chain(&self.estimate_chain)
    }
}

/// The newest bookings whose chains contain a key with this hash, newest first.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Bucket([(u32, DefaultKey); BOOKINGS_PER_BUCKET]);

pub struct Bookings {
    entries: SlotMap<DefaultKey, Booking>,
    keys: ShardedTable<(AttemptId, DefaultKey), 1>,
    /// Keyed by [`DeploymentIndex`].
    counts: Vec<usize>,
    /// A lossy table of the keys of `iter_checkpoints`. Entries are overwritten, never removed:
    /// a lost one costs a computation that could have been shared.
    buckets: Vec<Bucket>,
    /// By fingerprint: the bookings that newer readers of a key have displaced from its bucket, and that
    /// were the first to bring it to a domain. Without them, the key would be sent there again.
    first_readers: FxHashMap<u32, Vec<DefaultKey>>,
    /// A booking that is not admitted at its first check expires.
    checks: VecDeque<(f64, DefaultKey)>,
}

impl Default for Bookings {
    fn default() -> Self {
        Self {
            entries: SlotMap::new(),
            keys: ShardedTable::default(),
            counts: Vec::new(),
            buckets: vec![Bucket::default(); BUCKET_COUNT],
            first_readers: FxHashMap::default(),
            checks: VecDeque::new(),
        }
    }
}

/// Returns 0, 3, 15, 63 and so on, so that a booking takes a few entries and chains that share `n`
/// blocks share a key at `n / 4` or later.
fn iter_checkpoint_indices(chain: &[BlockKey]) -> impl DoubleEndedIterator<Item = usize> {
    let checkpoint_count = chain.len().checked_ilog2().map_or(0, |bits| bits / 2 + 1);
    (0..checkpoint_count).map(|level| (1 << (2 * level)) - 1)
}

/// Returns the bucket and the fingerprint of each of those blocks.
fn iter_checkpoints(chain: &[BlockKey]) -> impl DoubleEndedIterator<Item = (usize, u32)> {
    let keys = iter_checkpoint_indices(chain).map(|index| chain[index]);
    keys.map(|key| {
        (
            key.to_head_fingerprint() as usize % BUCKET_COUNT,
            key.to_fingerprint(),
        )
    })
}

/// Returns whether `booking` brings its chain to an area that none of `others` does. Every decision on
/// the chain prices all of them, so beyond a few buckets' worth only a new zone counts.
fn is_first_reader<'a>(
    booking: &Booking,
    others: impl Iterator<Item = &'a Booking> + Clone,
) -> bool {
    let max_distance = match others.clone().count() < BOOKINGS_PER_BUCKET.pow(2) {
        true => Distance::SameDomain,
        false => Distance::SameZone,
    };
    booking.iter_locations().any(|location| {
        (others.clone().flat_map(Booking::iter_locations))
            .all(|other| other.get_distance(location) > max_distance)
    })
}

impl Bookings {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_deployment_count(&self, deployment: DeploymentIndex) -> usize {
        self.counts.get(deployment as usize).copied().unwrap_or(0)
    }

    fn find_key(&self, attempt: AttemptId) -> Option<DefaultKey> {
        let entry = (self.keys).find(hash_identifier(attempt), |entry| entry.0 == attempt);
        entry.map(|entry| entry.1)
    }

    pub fn contains(&self, attempt: AttemptId) -> bool {
        self.find_key(attempt).is_some()
    }

    /// See [`Booking::find_prewarm_worker`].
    pub fn find_prewarm_worker(&self, attempt: AttemptId) -> Option<WorkerIndex> {
        self.entries[self.find_key(attempt)?].find_prewarm_worker()
    }

    /// Starts loading what [`Self::prefetch_booking`] reads.
    pub fn prefetch_key(&self, attempt: AttemptId) {
        self.keys.prefetch(hash_identifier(attempt));
    }

    pub fn prefetch_booking(&self, attempt: AttemptId) {
        if let Some(key) = self.find_key(attempt) {
            prefetch_value(&self.entries[key]);
        }
    }

    /// Starts loading what [`Self::prefetch_buckets`] reads, and the last key, with which comparisons start.
    pub fn prefetch_chain(chain: &[BlockKey]) {
        (iter_checkpoint_indices(chain).chain(chain.len().checked_sub(1)))
            .for_each(|index| prefetch_element(chain, index));
    }

    pub fn prefetch_buckets(&self, chain: &[BlockKey]) {
        iter_checkpoints(chain).for_each(|entry| prefetch_value(&self.buckets[entry.0]));
    }

    pub fn admit(&mut self, attempt: AttemptId) {
        if let Some(key) = self.find_key(attempt) {
            self.entries[key].is_admitted = true;
        }
    }

    /// The booking's attempt must not have another.
    pub fn insert(&mut self, now: f64, booking: Booking) {
        let deployment = booking.deployment as usize;
        self.counts.resize(self.counts.len().max(deployment + 1), 0);
        self.counts[deployment] += 1;
        let key = self.entries.insert(booking);
        let chains = self.entries[key].iter_chains();
        for (bucket, fingerprint) in chains.flat_map(|chain| iter_checkpoints(chain)) {
            let victim = self.select_victim(&self.buckets[bucket], fingerprint, &self.entries[key]);
            let entries = &mut self.buckets[bucket].0;
            if entries[victim].0 == fingerprint
                && let Some(displaced) = self.entries.get(entries[victim].1)
                && displaced
                    .iter_locations()
                    .any(|location| location != LocationIndex::UNNAMED)
            {
                let readers = self.first_readers.entry(fingerprint).or_default();
                if is_first_reader(
                    displaced,
                    readers.iter().filter_map(|&key| self.entries.get(key)),
                ) {
                    readers.push(entries[victim].1);
                }
            }
            entries.copy_within(..victim, 1);
            entries[0] = (fingerprint, key);
        }
        let attempt = self.entries[key].attempt;
        self.keys.insert(hash_identifier(attempt), (attempt, key));
        self.checks
            .push_back((now + PLAN_TIMEOUT.as_secs_f64(), key));
    }

    /// Returns the index of the entry that `booking` replaces: the oldest, unless that is in flight with the
    /// same key and another has the workers of `booking`. Many readers on one worker must not hide the
    /// blocks in flight to another.
    fn select_victim(&self, bucket: &Bucket, fingerprint: u32, booking: &Booking) -> usize {
        let oldest = BOOKINGS_PER_BUCKET - 1;
        let find_reader = |index: usize| {
            let (other_fingerprint, key) = bucket.0[index];
            (other_fingerprint == fingerprint).then(|| self.entries.get(key))?
        };
        let is_duplicate = |&index: &usize| {
            find_reader(index).is_some_and(|other| other.iter_holders().eq(booking.iter_holders()))
        };
        (find_reader(oldest).and_then(|_| (0..oldest).find(is_duplicate))).unwrap_or(oldest)
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Booking> {
        let (_, key) = (self.keys).remove(hash_identifier(attempt), |entry| entry.0 == attempt)?;
        let booking = self.entries.remove(key)?;
        self.counts[booking.deployment as usize] -= 1;
        Some(booking)
    }

    /// Visits the newest bookings that share the most blocks with `chain`, and that block count.
    pub fn visit_overlapping(&self, chain: &[BlockKey], mut visit: impl FnMut(&Booking, u32)) {
        for (bucket, fingerprint) in iter_checkpoints(chain).rev() {
            let entries = self.buckets[bucket]
                .0
                .iter()
                .filter(|entry| entry.0 == fingerprint);
            let mut is_found = false;
            let first_readers = self.first_readers.get(&fingerprint).into_iter().flatten();
            let keys = entries.map(|entry| &entry.1).chain(first_readers);
            for booking in keys.filter_map(|&key| self.entries.get(key)) {
                is_found = true;
                let counts = (booking.iter_chains()).map(|other| count_common_blocks(chain, other));
                visit(booking, counts.fold(0, usize::max) as u32);
            }
            if is_found {
                return;
            }
        }
    }

    /// Also removes the bookings that satisfy `is_lost`, and returns those. Leaves the workers' booked jobs
    /// and sequences, which `reconcile_report` removes.
    pub fn remove_expired(&mut self, now: f64, is_lost: impl Fn(&Booking) -> bool) -> Vec<Booking> {
        let mut lost_bookings = Vec::new();
        self.first_readers.retain(|_, keys| {
            keys.retain(|&key| self.entries.contains_key(key));
            !keys.is_empty()
        });
        while let Some((_, key)) = self.checks.pop_front_if(|(time, _)| *time <= now) {
            match self.entries.get(key) {
                Some(booking) if !booking.is_admitted || booking.expiry_time <= now => {
                    drop(self.remove(booking.attempt))
                }
                Some(booking) if is_lost(booking) => {
                    lost_bookings.extend(self.remove(booking.attempt))
                }
                Some(_) => self
                    .checks
                    .push_back((now + PLAN_TIMEOUT.as_secs_f64(), key)),
                None => {}
            }
        }
        lost_bookings
    }
}
