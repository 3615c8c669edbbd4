//! The order in which one direction of a link serves its flows.

use kvfleet_protocol::FlowId;

use crate::priority::Priority;

/// On a saturated link, background flows get one byte for this many of the others'.
const FOREGROUND_RATIO: u64 = 15;

struct Entry<T> {
    id: FlowId,
    priority: Priority,
    flow: T,
}

/// Flows by priority. A worker has few at a time, so a lookup is a scan.
pub(super) struct FlowQueue<T> {
    entries: Vec<Entry<T>>,
    /// The bytes that background flows may move ahead of the others.
    background_credit: u64,
    is_background_first: bool,
}

impl<T> FlowQueue<T> {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            background_credit: 0,
            is_background_first: false,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, id: FlowId, priority: Priority, flow: T) {
        let index = (self.entries).partition_point(|entry| entry.priority <= priority);
        self.entries.insert(index, Entry { id, priority, flow });
    }

    pub fn remove(&mut self, id: FlowId) -> Option<T> {
        let index = self.entries.iter().position(|entry| entry.id == id)?;
        Some(self.entries.remove(index).flow)
    }

    pub fn raise_priority(&mut self, id: FlowId, priority: Priority) {
        for entry in self.entries.iter_mut().filter(|entry| entry.id == id) {
            entry.priority = entry.priority.min(priority);
        }
        self.entries.sort_by_key(|entry| entry.priority);
    }

    pub fn get_mut(&mut self, id: FlowId) -> Option<&mut T> {
        let entry = self.entries.iter_mut().find(|entry| entry.id == id)?;
        Some(&mut entry.flow)
    }

    /// Returns the flows in service order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (FlowId, Priority, &mut T)> {
        let first_index = match self.is_background_first {
            true => (self.entries).partition_point(|entry| !entry.priority.is_background),
            false => 0,
        };
        let (last, first) = self.entries.split_at_mut(first_index);
        (first.iter_mut().chain(last)).map(|entry| (entry.id, entry.priority, &mut entry.flow))
    }

    /// Records the `[foreground, background]` bytes that were issued. Background flows go first
    /// once their credit is `window_bytes`, until they have used it.
    pub fn record_bytes(&mut self, [foreground, background]: [u64; 2], window_bytes: u64) {
        let credit = (self.background_credit + foreground / FOREGROUND_RATIO).min(window_bytes);
        self.background_credit = credit.saturating_sub(background);
        self.is_background_first = self.background_credit == window_bytes
            || (self.is_background_first && self.background_credit > 0);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kvfleet_protocol::Timestamp;

    use super::*;

    #[test]
    fn earliest_due_goes_first_and_background_gets_a_sixteenth() {
        const SLICE_BYTES: u64 = 1500;
        let mut queue = FlowQueue::new();
        // Each flow is its remaining number of slices.
        for (id, due_seconds, slice_count) in [(0, Some(2), 1000), (1, None, 1000), (2, Some(1), 5)]
        {
            let priority = Priority::new(Timestamp::ZERO, due_seconds.map(Duration::from_secs));
            queue.insert(id, priority, slice_count);
        }
        let mut send_slice = || {
            let (id, priority, slice_count) = queue.iter_mut().find(|flow| *flow.2 > 0).unwrap();
            *slice_count -= 1;
            let mut byte_counts = [0; 2];
            byte_counts[usize::from(priority.is_background)] = SLICE_BYTES;
            queue.record_bytes(byte_counts, 2 * SLICE_BYTES);
            id
        };
        for (expected_id, slice_count) in [(2, 5), (0, 25), (1, 2), (0, 30), (1, 2), (0, 30)] {
            for _ in 0..slice_count {
                assert_eq!(send_slice(), expected_id);
            }
        }
    }
}
