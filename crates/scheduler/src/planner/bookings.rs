//! The attempts that are planned but have not started to decode, and the blocks that they bring.

use std::collections::VecDeque;

use kvfleet_protocol::{AttemptId, BlockKey, Chain};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::WorkerIndex;

/// The time between checks of a booking. One that is not admitted at its first check expires.
const CHECK_INTERVAL_SECONDS: f64 = 1.0;
/// The most bookings that are listed under one key.
const BOOKINGS_PER_KEY: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Participant {
    pub worker: WorkerIndex,
    pub generation: u64,
    pub block_count: u32,
    /// When it is expected to hold `0..block_count`.
    pub ready_time: f64,

    /// Its reports have taken over: the index lists whatever it holds.
    pub is_finished: bool,
}

#[derive(Clone, Debug)]
pub struct Booking {
    pub chain: Chain,
    pub participants: SmallVec<[Participant; 2]>,
    pub is_admitted: bool,
    pub expiry_time: f64,
}

#[derive(Debug, Default)]
pub struct Bookings {
    bookings: FxHashMap<AttemptId, Booking>,
    /// The newest bookings whose chains contain a key, for the keys of `iter_checkpoints`.
    attempts_by_key: FxHashMap<u64, SmallVec<[AttemptId; 1]>>,
    checks: VecDeque<(f64, AttemptId)>,
}

/// Returns the keys of blocks 0, 3, 15, 63 and so on, so that a booking takes a few map entries
/// and chains that share `n` blocks share a key at `n / 4` or later.
fn iter_checkpoints(chain: &[BlockKey]) -> impl DoubleEndedIterator<Item = u64> {
    let checkpoint_count = chain.len().checked_ilog2().map_or(0, |bits| bits / 2 + 1);
    (0..checkpoint_count).map(|level| chain[(1 << (2 * level)) - 1].to_head_fingerprint())
}

/// Returns the length of the common prefix. A key commits to all earlier ones, so it bisects.
fn count_common_blocks(first: &[BlockKey], second: &[BlockKey]) -> u32 {
    let (mut low, mut high) = (0, first.len().min(second.len()));
    while low < high {
        let middle = low.midpoint(high);
        if first[middle] == second[middle] {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    low as u32
}

impl Bookings {
    pub fn get_count(&self) -> usize {
        self.bookings.len()
    }

    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut Booking> {
        self.bookings.get_mut(&attempt)
    }

    /// `attempt` must not have a booking.
    pub fn insert(&mut self, now: f64, attempt: AttemptId, booking: Booking) {
        for key in iter_checkpoints(&booking.chain) {
            let attempts = self.attempts_by_key.entry(key).or_default();
            if attempts.len() == BOOKINGS_PER_KEY {
                attempts.remove(0);
            }
            attempts.push(attempt);
        }
        self.bookings.insert(attempt, booking);
        self.checks
            .push_back((now + CHECK_INTERVAL_SECONDS, attempt));
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Booking> {
        let booking = self.bookings.remove(&attempt)?;
        for key in iter_checkpoints(&booking.chain) {
            if let std::collections::hash_map::Entry::Occupied(mut entry) =
                self.attempts_by_key.entry(key)
            {
                entry.get_mut().retain(|listed| *listed != attempt);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
        Some(booking)
    }

    /// Records that `worker` reported the end of its part. The last such report ends the booking.
    pub fn finish_participant(&mut self, attempt: AttemptId, worker: WorkerIndex) {
        let Some(booking) = self.bookings.get_mut(&attempt) else {
            return;
        };
        for participant in &mut booking.participants {
            participant.is_finished |= participant.worker == worker;
        }
        if booking
            .participants
            .iter()
            .all(|participant| participant.is_finished)
        {
            self.remove(attempt);
        }
    }

    /// Visits the newest bookings that share the most blocks with `chain`, and that block count.
    pub fn visit_overlapping(
        &self,
        chain: &[BlockKey],
        mut visit: impl FnMut(AttemptId, &Booking, u32),
    ) {
        let attempts = iter_checkpoints(chain)
            .rev()
            .find_map(|key| self.attempts_by_key.get(&key));
        for attempt in attempts.into_iter().flatten() {
            let booking = &self.bookings[attempt];
            visit(
                *attempt,
                booking,
                count_common_blocks(chain, &booking.chain),
            );
        }
    }

    pub fn get_next_check_time(&self) -> Option<f64> {
        self.checks.front().map(|&(time, _)| time)
    }

    /// Returns an attempt whose booking has expired by `now`, if there is one.
    pub fn poll_expired(&mut self, now: f64) -> Option<AttemptId> {
        while let Some((_, attempt)) = self.checks.pop_front_if(|(time, _)| *time <= now) {
            match self.bookings.get(&attempt) {
                Some(booking) if !booking.is_admitted || booking.expiry_time <= now => {
                    return Some(attempt);
                }
                Some(_) => self
                    .checks
                    .push_back((now + CHECK_INTERVAL_SECONDS, attempt)),
                None => {}
            }
        }
        None
    }
}
