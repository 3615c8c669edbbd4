//! Virtual time: the queue of future events, and one timer for each node.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};

use kvfleet_protocol::Timestamp;

/// Orders events. It depends only on the history of the event's source, so the order is the same
/// however the nodes are divided among threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventKey {
    pub at: Timestamp,
    /// The source's index, followed by its count of events.
    pub source_sequence: u64,
}

/// Issues the keys of one source's events.
pub(crate) struct KeySource(u64);

impl KeySource {
    pub fn new(source_index: usize) -> Self {
        Self((source_index as u64) << (u64::BITS - NODE_BITS))
    }

    #[inline]
    pub fn create_key(&mut self, at: Timestamp) -> EventKey {
        self.0 += 1;
        EventKey {
            at,
            source_sequence: self.0,
        }
    }
}

pub(crate) struct Entry<T> {
    pub key: EventKey,
    pub event: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}

/// How far from the end of a lane an entry may be inserted.
const MAX_LANE_SHIFT: usize = 32;

/// Returns events in key order. Packets with one constant delay come nearly sorted, so they go to
/// a sorted lane, and only what fits no lane goes to the heap.
pub(crate) struct EventQueue<T> {
    /// Ordinary packets, and delayed reports.
    lanes: [VecDeque<Entry<T>>; 2],
    heap: BinaryHeap<Entry<T>>,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            lanes: Default::default(),
            heap: BinaryHeap::new(),
        }
    }
}

impl<T> EventQueue<T> {
    pub fn push(&mut self, key: EventKey, event: T) {
        self.heap.push(Entry { key, event });
    }

    #[inline]
    pub fn push_to_lane(&mut self, is_far: bool, entry: Entry<T>) {
        let lane = &mut self.lanes[usize::from(is_far)];
        let last_entries = lane.iter().rev().take(MAX_LANE_SHIFT);
        match last_entries.take_while(|last| last.key > entry.key).count() {
            0 => lane.push_back(entry),
            MAX_LANE_SHIFT => self.heap.push(entry),
            later_count => lane.insert(lane.len() - later_count, entry),
        }
    }

    /// Removes the first event if it is due at or before `limit`.
    #[inline]
    pub fn pop_until(&mut self, limit: Timestamp) -> Option<Entry<T>> {
        let (key, index) = self.find_first();
        match self.lanes.get_mut(index) {
            _ if key.at > limit => None,
            Some(lane) => lane.pop_front(),
            None => self.heap.pop(),
        }
    }

    /// Returns the first key and the index of its lane, where 2 stands for the heap.
    #[inline]
    fn find_first(&self) -> (EventKey, usize) {
        let mut first = (
            EventKey {
                at: Timestamp::MAX,
                source_sequence: 0,
            },
            0,
        );
        let heads = [
            self.lanes[0].front(),
            self.lanes[1].front(),
            self.heap.peek(),
        ];
        for (index, head) in heads.into_iter().enumerate() {
            if let Some(entry) = head.filter(|entry| entry.key < first.0) {
                first = (entry.key, index);
            }
        }
        first
    }
}

const NODE_BITS: u32 = 16;
/// About 78 hours, after which no timer fires.
pub(crate) const END_OF_TIME: Timestamp = Timestamp(u64::MAX >> NODE_BITS);

/// A tournament tree of each node's next timeout. Moving a timer leaves no stale entry behind.
pub(crate) struct NodeTimers {
    /// Each entry is a time followed by a node index. The leaves are in the second half.
    tree: Vec<u64>,
}

impl NodeTimers {
    pub fn new(node_count: usize) -> Self {
        assert!(node_count <= 1 << NODE_BITS);
        Self {
            tree: vec![u64::MAX; 2 * node_count.next_power_of_two()],
        }
    }

    #[inline]
    pub fn set_timeout(&mut self, node: usize, at: Option<Timestamp>) {
        let at = at.unwrap_or(END_OF_TIME).min(END_OF_TIME);
        let mut position = self.tree.len() / 2 + node;
        let mut entry = at.0 << NODE_BITS | node as u64;
        while position > 0 && self.tree[position] != entry {
            self.tree[position] = entry;
            entry = entry.min(self.tree[position ^ 1]);
            position /= 2;
        }
    }

    #[inline]
    pub fn get_first(&self) -> (Timestamp, usize) {
        let entry = self.tree[1];
        (Timestamp(entry >> NODE_BITS), entry as u16 as usize)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn events_come_in_key_order_whatever_their_lane() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut queue = EventQueue::default();
        let mut sources: Vec<_> = (0..5).map(KeySource::new).collect();
        let mut expected = Vec::new();
        for index in 0..1000 {
            let at = Timestamp(index / 10 + random.random_range(0..20));
            let key = sources[random.random_range(0..5)].create_key(at);
            expected.push(key);
            queue.push_to_lane(random.random(), Entry { key, event: () });
        }
        assert!(!queue.heap.is_empty());
        expected.sort();
        expected.retain(|key| key.at <= Timestamp(50));
        let popped = std::iter::from_fn(|| queue.pop_until(Timestamp(50)));
        assert_eq!(popped.map(|entry| entry.key).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn the_first_timer_is_the_earliest() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut timers = NodeTimers::new(11);
        let mut timeouts = [END_OF_TIME; 11];
        for _ in 0..1000 {
            let node = random.random_range(0..timeouts.len());
            let at = random
                .random_bool(0.9)
                .then(|| Timestamp(random.random_range(0..100)));
            timers.set_timeout(node, at);
            timeouts[node] = at.unwrap_or(END_OF_TIME);
            assert_eq!(
                Some(timers.get_first()),
                timeouts.into_iter().zip(0..).min()
            );
        }
    }
}
