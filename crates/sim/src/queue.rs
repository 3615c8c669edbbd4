//! Virtual time: the queue of future events, and one timer for each node.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};

use kvfleet_protocol::Timestamp;

use crate::topology::NodeIndex;

/// Events that are scheduled with one constant delay arrive already sorted, so each common delay
/// has a FIFO lane. An event that would break its lane's order goes to the heap.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Network,
    Reports,
}

struct Entry<T> {
    /// The time, then the order of insertion.
    key: (Timestamp, u64),
    event: T,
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

/// Returns events in time order, and in insertion order at equal times.
pub(crate) struct EventQueue<T> {
    lanes: [VecDeque<Entry<T>>; 2],
    heap: BinaryHeap<Entry<T>>,
    inserted_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self {
            lanes: Default::default(),
            heap: BinaryHeap::new(),
            inserted_count: 0,
        }
    }
}

impl<T> EventQueue<T> {
    #[inline]
    pub fn push(&mut self, at: Timestamp, lane: Option<Lane>, event: T) {
        self.inserted_count += 1;
        let key = (at, self.inserted_count);
        match lane.map(|lane| &mut self.lanes[lane as usize]) {
            Some(lane) if lane.back().is_none_or(|last| last.key.0 <= at) => {
                lane.push_back(Entry { key, event });
            }
            _ => self.heap.push(Entry { key, event }),
        }
    }

    /// Removes the first event if it is due at or before `limit`.
    #[inline]
    pub fn pop_until(&mut self, limit: Timestamp) -> Option<(Timestamp, T)> {
        let get_key = |entry: Option<&Entry<T>>| entry.map_or((Timestamp::MAX, 0), |e| e.key);
        let lane_keys = [
            get_key(self.lanes[0].front()),
            get_key(self.lanes[1].front()),
        ];
        let lane_index = usize::from(lane_keys[1] < lane_keys[0]);
        let heap_key = get_key(self.heap.peek());
        let entry = if heap_key.0.min(lane_keys[lane_index].0) > limit {
            None
        } else if heap_key < lane_keys[lane_index] {
            self.heap.pop()
        } else {
            self.lanes[lane_index].pop_front()
        };
        entry.map(|entry| (entry.key.0, entry.event))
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
    pub fn set_timeout(&mut self, node: NodeIndex, at: Option<Timestamp>) {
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
    pub fn get_first(&self) -> (Timestamp, NodeIndex) {
        let entry = self.tree[1];
        (Timestamp(entry >> NODE_BITS), entry as u16 as NodeIndex)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn events_come_in_time_then_insertion_order_whatever_their_lane() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut queue = EventQueue::default();
        let mut expected = Vec::new();
        for index in 0..1000 {
            let at = Timestamp(index / 10 + random.random_range(0..5));
            let lane = [None, Some(Lane::Network), Some(Lane::Reports)][random.random_range(0..3)];
            queue.push(at, lane, index);
            expected.push((at, index));
        }
        expected.sort();
        expected.retain(|&(at, _)| at <= Timestamp(50));
        let popped: Vec<_> = std::iter::from_fn(|| queue.pop_until(Timestamp(50))).collect();
        assert_eq!(popped, expected);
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
