//! An ordered set of workers, from which a policy takes its candidates.

use std::collections::BTreeMap;

use kvfleet_model::mix;
use rand::Rng;

use crate::WorkerIndex;
use crate::prefetch::prefetch_element;
use crate::topology::{AreaIndex, LocationIndex};
use crate::workers::WorkerMap;

const NO_WORKER: WorkerIndex = WorkerIndex::MAX;

#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
struct Node {
    key: i64,
    rate: f64,
    /// The previous and the next worker with this key, or `NO_WORKER`.
    neighbors: [WorkerIndex; 2],
    /// In `members`. `None` for a worker that is not ranked.
    position: Option<u32>,
}

/// A key, a hash that orders equal keys, and the worker.
type AreaEntry = (i64, u32, WorkerIndex);

fn create_area_entry(worker: WorkerIndex, key: i64) -> AreaEntry {
    (key, mix(mix(key as u64) ^ u64::from(worker)) as u32, worker)
}

/// Workers in order of an integer key, with equal keys in random order.
///
/// Keys are coarse, so there are far fewer than workers. Each has a linked list, and a change of
/// key only writes to the neighbors, which does not wait for memory.
#[derive(Default)]
pub struct Ranking {
    /// For each key, its first and last worker, and the sum of its workers' rates.
    lists: BTreeMap<i64, ([WorkerIndex; 2], f64)>,
    members: Vec<WorkerIndex>,
    /// Keyed by [`WorkerIndex`].
    nodes: Vec<Node>,
    /// Keyed by [`WorkerIndex`]. A worker in no named area has none, so a flat fleet is ranked once.
    locations: WorkerMap<LocationIndex>,
    /// Keyed by [`AreaIndex`], and sorted. A domain has all of its workers. A zone has the first of each
    /// of its domains, which few changes of key affect.
    areas: Vec<Vec<AreaEntry>>,
}

impl Ranking {
    pub fn get_worker_count(&self) -> usize {
        self.members.len()
    }

    /// Starts loading what a change of key reads. `location` is that of `worker`.
    pub fn prefetch_worker(&self, worker: WorkerIndex, location: LocationIndex) {
        prefetch_element(&self.nodes, worker as usize);
        if let Some(entries) = self.areas.get(location.domain as usize) {
            self.locations.prefetch_record(worker);
            // A binary search starts in the middle.
            for index in [0, entries.len() / 2, entries.len().saturating_sub(1)] {
                prefetch_element(entries, index);
            }
        }
    }

    pub fn get_key(&self, worker: WorkerIndex) -> Option<i64> {
        let node = self.nodes.get(worker as usize)?;
        node.position.map(|_| node.key)
    }

    /// `worker` must not be ranked.
    pub fn set_location(&mut self, worker: WorkerIndex, location: LocationIndex) {
        self.locations.remove(worker);
        if location != LocationIndex::UNNAMED {
            self.locations.insert(worker, location);
            let area_count = self.areas.len().max(location.domain as usize + 1);
            self.areas.resize_with(area_count, Vec::new);
        }
    }

    /// Adds `worker` or changes its key. Its `rate` changes only with the key.
    pub fn set_key(&mut self, worker: WorkerIndex, key: i64, rate: f64, rng: &mut impl Rng) {
        // Workers that join an idle fleet have equal keys, so each takes a random position.
        // Later changes of key go to a random end of the list, which needs no load.
        let old_key = self.get_key(worker);
        let sample = match old_key {
            Some(old_key) if old_key == key => return,
            Some(_) => {
                self.unlink_worker(worker);
                None
            }
            None => {
                self.add_member(worker);
                self.sample_worker(rng)
            }
        };
        self.update_areas(worker, [old_key, Some(key)]);
        let (ends, rate_sum) = self.lists.entry(key).or_insert(([NO_WORKER; 2], 0.0));
        *rate_sum += rate;
        let neighbors = match sample {
            Some(other) if other != worker && self.nodes[other as usize].key == key => {
                [other, self.nodes[other as usize].neighbors[1]]
            }
            _ if sample == Some(worker) || rng.random() => [NO_WORKER, ends[0]],
            _ => [ends[1], NO_WORKER],
        };
        for (side, neighbor) in neighbors.into_iter().enumerate() {
            match neighbor {
                NO_WORKER => ends[side] = worker,
                _ => self.nodes[neighbor as usize].neighbors[1 - side] = worker,
            }
        }
        let node = &mut self.nodes[worker as usize];
        (node.key, node.rate, node.neighbors) = (key, rate, neighbors);
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        let node = self.nodes.get_mut(worker as usize);
        let Some(position) = node.and_then(|node| node.position.take()) else {
            return;
        };
        self.unlink_worker(worker);
        self.update_areas(worker, [Some(self.nodes[worker as usize].key), None]);
        self.members.swap_remove(position as usize);
        if let Some(&moved) = self.members.get(position as usize) {
            self.nodes[moved as usize].position = Some(position);
        }
    }

    /// Returns every worker, lowest key first.
    pub fn iter(&self) -> impl Iterator<Item = WorkerIndex> {
        (self.lists.values()).flat_map(|(ends, _)| self.iter_list(ends[0]))
    }

    /// Returns the workers with a key of at most `key`, highest key first.
    pub fn iter_down_from(&self, key: i64) -> impl Iterator<Item = WorkerIndex> {
        (self.lists.range(..=key).rev()).flat_map(|(_, (ends, _))| self.iter_list(ends[0]))
    }

    /// As [`Self::iter`], within a named `area`. A zone has the first worker of each domain before the others.
    pub fn iter_area(&self, area: AreaIndex) -> impl Iterator<Item = WorkerIndex> {
        let entries = self.areas.get(area as usize).map_or(&[][..], Vec::as_slice);
        let domains = (entries.iter().map(|entry| self.locations[entry.2].domain))
            .take_while(move |&domain| domain != area);
        let others = domains.flat_map(|domain| &self.areas[domain as usize][1..]);
        entries.iter().chain(others).map(|entry| entry.2)
    }

    /// As [`Self::iter_down_from`], within a named `domain`.
    pub fn iter_area_down_from(
        &self,
        domain: AreaIndex,
        key: i64,
    ) -> impl Iterator<Item = WorkerIndex> {
        (self.areas.get(domain as usize).into_iter())
            .flat_map(move |entries| {
                entries[..entries.partition_point(|entry| entry.0 <= key)]
                    .iter()
                    .rev()
            })
            .map(|entry| entry.2)
    }

    /// Returns each key from `key` on, with the sum of its workers' rates.
    pub fn iter_rates_from(&self, key: i64) -> impl Iterator<Item = (i64, f64)> {
        self.lists.range(key..).map(|(&key, list)| (key, list.1))
    }

    pub fn sample_worker(&self, rng: &mut impl Rng) -> Option<WorkerIndex> {
        (!self.members.is_empty()).then(|| self.members[rng.random_range(0..self.members.len())])
    }

    /// `keys` are the worker's old and new key.
    fn update_areas(&mut self, worker: WorkerIndex, keys: [Option<i64>; 2]) {
        let mut change = keys.map(|key| key.map(|key| create_area_entry(worker, key)));
        for area in
            (self.locations.get(worker).copied().into_iter()).flat_map(LocationIndex::get_areas)
        {
            let entries = &mut self.areas[area as usize];
            let old_first = entries.first().copied();
            if let Some(old) = change[0] {
                entries.remove(entries.partition_point(|entry| *entry < old));
            }
            if let Some(new) = change[1] {
                entries.insert(entries.partition_point(|entry| *entry < new), new);
            }
            change = [old_first, entries.first().copied()];
            if change[0] == change[1] {
                return;
            }
        }
    }

    fn iter_list(&self, first: WorkerIndex) -> impl Iterator<Item = WorkerIndex> {
        std::iter::successors(Some(first), |&worker| {
            Some(self.nodes[worker as usize].neighbors[1]).filter(|&next| next != NO_WORKER)
        })
    }

    fn add_member(&mut self, worker: WorkerIndex) {
        let vacant = Node {
            key: 0,
            rate: 0.0,
            neighbors: [NO_WORKER; 2],
            position: None,
        };
        let node_count = self.nodes.len().max(worker as usize + 1);
        self.nodes.resize(node_count, vacant);
        self.nodes[worker as usize].position = Some(self.members.len() as u32);
        self.members.push(worker);
    }

    fn unlink_worker(&mut self, worker: WorkerIndex) {
        let Node { key, neighbors, .. } = self.nodes[worker as usize];

        if neighbors == [NO_WORKER; 2] {
            self.lists.remove(&key);
            return;
        }
        let (ends, rate_sum) = self.lists.get_mut(&key).expect("a ranked key has a list");
        *rate_sum -= self.nodes[worker as usize].rate;
        for side in 0..2 {
            let opposite = neighbors[1 - side];
            if neighbors[side] != NO_WORKER {
                self.nodes[neighbors[side] as usize].neighbors[1 - side] = opposite;
            } else {
                ends[side] = opposite;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_ranking_matches_a_map_through_changes_and_removals() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut ranking, mut expected) = (Ranking::default(), BTreeMap::new());
        let get_domain = |worker| 3 + worker % 2;
        for worker in 0..30 {
            ranking.set_location(
                worker,
                LocationIndex {
                    zone: 2,
                    domain: get_domain(worker),
                },
            );
        }
        for _ in 0..5000 {
            let (worker, key) = (random.random_range(0..30), random.random_range(-4..4));
            if random.random_bool(0.3) {
                ranking.remove_worker(worker);
                expected.remove(&worker);
            } else {
                ranking.set_key(worker, key, 1.0, &mut random);
                expected.insert(worker, key);
            }
            assert!(ranking.iter().is_sorted_by_key(|worker| expected[&worker]));
            let mut workers = Vec::from_iter(ranking.iter());
            workers.sort_unstable();
            assert!(workers.iter().eq(expected.keys()));
            let lower_count = expected.values().filter(|&&other| other <= key).count();
            assert_eq!(ranking.iter_down_from(key).count(), lower_count);
            let lower_workers =
                [3, 4].map(|domain| ranking.iter_area_down_from(domain, key).count());
            assert_eq!(lower_workers.iter().sum::<usize>(), lower_count);
            let mut zone_workers = Vec::from_iter(ranking.iter_area(2));
            assert_eq!(
                zone_workers.first().map(|worker| &expected[worker]),
                expected.values().min()
            );
            zone_workers.sort_unstable();
            assert_eq!(zone_workers, workers);
            let members = ranking.iter().filter(|&worker| get_domain(worker) == 3);
            let keys = ranking.iter_area(3).map(|worker| expected[&worker]);
            assert!(keys.eq(members.map(|worker| expected[&worker])));
            let higher_rate: f64 = ranking.iter_rates_from(key + 1).map(|entry| entry.1).sum();
            assert_eq!(higher_rate as usize, expected.len() - lower_count);
            let sample = ranking.sample_worker(&mut random);
            assert_eq!(
                sample.is_some_and(|worker| expected.contains_key(&worker)),
                !expected.is_empty()
            );
        }
    }
}
