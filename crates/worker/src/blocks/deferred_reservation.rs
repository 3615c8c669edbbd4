//! Lets a worker's only request wait for the DRAM that SSD writes pin, instead of being rejected.

use std::time::Duration;

use kvfleet_protocol::{Payload, Timestamp};

use super::{AcquisitionId, BlockManager};

/// After this time the request starts without a reservation, and fails if its blocks find no DRAM.
const MAX_DEFERRAL: Duration = Duration::from_secs(2);

pub(super) struct DeferredReservation {
    id: AcquisitionId,
    byte_count: u64,
    expires_at: Timestamp,
    /// The `is_prefill_finished` of a start that waits for the reservation.
    pending_start: Option<bool>,
}

impl<P: Payload> BlockManager<P> {
    /// Returns whether the end of the outstanding writes will free the DRAM that `id` lacks.
    pub(super) fn defer_reservation(
        &mut self,
        now: Timestamp,
        id: AcquisitionId,
        byte_count: u64,
    ) -> bool {
        let can_wait = self.acquirer.count_entries() == 1
            && self.outbound.count_streams() == 0
            && self.storage.store.get_reserved_bytes() == 0
            && self.storage.has_outstanding_writes();
        self.storage.is_demotion_paused = can_wait;
        self.deferred_reservation = can_wait.then_some(DeferredReservation {
            id,
            byte_count,
            expires_at: now + MAX_DEFERRAL,
            pending_start: None,
        });
        can_wait
    }

    /// Returns whether the start of `id` waits for its reservation.
    pub(super) fn defer_start(&mut self, id: AcquisitionId, is_prefill_finished: bool) -> bool {
        let Some(deferred) =
            (self.deferred_reservation.as_mut()).filter(|deferred| deferred.id == id)
        else {
            return false;
        };
        *deferred.pending_start.get_or_insert_default() |= is_prefill_finished;
        true
    }

    pub(super) fn retry_reservation(&mut self, now: Timestamp) {
        let Some(DeferredReservation {
            id,
            byte_count,
            expires_at,
            pending_start,
        }) = self.deferred_reservation
        else {
            return;
        };
        let is_reserved = (self.acquirer).reserve_dram(now, &mut self.storage, id, byte_count);
        if is_reserved || now >= expires_at {
            self.end_deferral(id);
            if let Some(is_prefill_finished) = pending_start {
                self.acquirer.start_entry(id, is_prefill_finished);
            }
        }
    }

    pub(super) fn end_deferral(&mut self, id: AcquisitionId) {
        self.deferred_reservation
            .take_if(|deferred| deferred.id == id);
        self.storage.is_demotion_paused = self.deferred_reservation.is_some();
    }
}
