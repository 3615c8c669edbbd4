//! Shutdown without failed requests.

use std::time::Duration;

use kvfleet_protocol::{AbortReason, Timestamp};

use crate::{Engine, Output, Worker};

/// Plans that were made before the schedulers knew of the drain still name this worker as a source.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(100);
/// After the handover, other workers get this long to finish their fetches.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Drain {
    started_at: Timestamp,
    is_finished: bool,
}

impl<E: Engine> Worker<E> {
    /// Rejects new work, and writes dirty home copies to SSD. Attempts that have not ended after
    /// `worker.drain_timeout` are handed back to their gateways. Ends with [`Output::Drained`].
    pub fn start_drain(&mut self, now: Timestamp) {
        self.replay_accelerator_work(now);
        if self.drain.is_none() {
            self.drain = Some(Drain {
                started_at: now,
                is_finished: false,
            });
            self.queue_demotions(now);
            self.send_reports(now, 0);
            self.run_pending_work(now);
        }
    }

    pub(crate) fn check_drain(&mut self, now: Timestamp) {
        let Some(Drain {
            started_at,
            is_finished: false,
        }) = self.drain
        else {
            return;
        };
        let handover_at = started_at + self.settings.drain_timeout;
        if now >= handover_at {
            self.end_attempts(now, |_| true, Some(AbortReason::Draining));
        }
        let is_idle = self.attempts.is_empty()
            && self.serves.is_empty()
            && self.ssd.outstanding_write_count == 0;
        if (is_idle && now >= started_at + MIN_DRAIN_TIME) || now >= handover_at + HANDOVER_TIMEOUT
        {
            self.drain = Some(Drain {
                started_at,
                is_finished: true,
            });
            self.send_reports(now, 0);
            self.outputs.push_back(Output::Drained);
        }
    }
}
