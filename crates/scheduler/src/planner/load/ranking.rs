//! An ordered set of workers, from which a policy takes its candidates.

use std::collections::BTreeSet;

use rand::Rng;

use crate::WorkerIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key: i64,
    tie_breaker: u32,
    worker: WorkerIndex,
}

/// Workers in order of an integer key, with equal keys in random order.
#[derive(Debug, Default)]
pub struct Ranking {
    ordered: BTreeSet<Entry>,
    members: Vec<WorkerIndex>,
    /// For each worker: its entry and its position in `members`.
    entries: Vec<Option<(Entry, usize)>>,
}

impl Ranking {
    pub fn get_worker_count(&self) -> usize {
        self.members.len()
    }

    pub fn get_key(&self, worker: WorkerIndex) -> Option<i64> {
        Some(self.entries.get(worker as usize)?.as_ref()?.0.key)
    }

    /// Adds `worker` or changes its key.
    pub fn set_key(&mut self, worker: WorkerIndex, key: i64, rng: &mut impl Rng) {
        if self.entries.len() <= worker as usize {
            self.entries.resize(worker as usize + 1, None);
        }
        let position = match self.entries[worker as usize] {
            Some((entry, _)) if entry.key == key => return,
            Some((entry, position)) => {
                self.ordered.remove(&entry);
                position
            }
            None => {
                self.members.push(worker);
                self.members.len() - 1
            }
        };
        let entry = Entry {
            key,
            tie_breaker: rng.random(),
            worker,
        };
        self.ordered.insert(entry);
        self.entries[worker as usize] = Some((entry, position));
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        let Some((entry, position)) = self.entries.get_mut(worker as usize).and_then(Option::take)
        else {
            return;
        };
        self.ordered.remove(&entry);
        self.members.swap_remove(position);
        if let Some(&moved) = self.members.get(position)
            && let Some((_, moved_position)) = &mut self.entries[moved as usize]
        {
            *moved_position = position;
        }
    }

    /// Returns every worker, lowest key first.
    pub fn iter(&self) -> impl Iterator<Item = WorkerIndex> {
        self.ordered.iter().map(|entry| entry.worker)
    }

    /// Returns the workers with a key of at most `key`, highest key first.
    pub fn iter_down_from(&self, key: i64) -> impl Iterator<Item = WorkerIndex> {
        let bound = Entry {
            key,
            tie_breaker: u32::MAX,
            worker: WorkerIndex::MAX,
        };
        self.ordered.range(..=bound).rev().map(|entry| entry.worker)
    }

    pub fn sample_worker(&self, rng: &mut impl Rng) -> Option<WorkerIndex> {
        (!self.members.is_empty()).then(|| self.members[rng.random_range(0..self.members.len())])
    }
}
