//! The costs that recently admitted requests have added to the demand totals. Any of them may be
//! the estimate of a text, whose cost is known only when its prompt arrives.

use kvfleet_protocol::RequestId;

use super::demand::PerResource;
use crate::planner::bookings::BUCKET_COUNT;
use crate::table::hash_identifier;

/// A lossy table: a request whose entry is overwritten keeps the cost of its estimate.
#[derive(Debug)]
pub struct CountedCosts {
    slots: Vec<Option<(RequestId, PerResource)>>,
}

impl Default for CountedCosts {
    fn default() -> Self {
        Self {
            slots: vec![None; BUCKET_COUNT],
        }
    }
}

fn get_slot_index(request: RequestId) -> usize {
    hash_identifier(request) as usize % BUCKET_COUNT
}

impl CountedCosts {
    pub fn insert(&mut self, request: RequestId, cost: PerResource) {
        self.slots[get_slot_index(request)] = Some((request, cost));
    }

    pub fn remove(&mut self, request: RequestId) -> Option<PerResource> {
        let entry = self.slots[get_slot_index(request)].take_if(|entry| entry.0 == request);
        entry.map(|(_, cost)| cost)
    }
}
