//! Decides when the worker must wake up for its accelerator.
//!
//! A wake-up costs a process far more than a decode step's or a prefill chunk's bookkeeping. So a
//! step or chunk whose end sends nothing sets no timer, and the next input replays it.

use kvfleet_protocol::{Role, Timestamp};

use crate::{Engine, Worker};

impl<E: Engine> Worker<E> {
    /// Replays the work that has ended without a timer. Every input that can change the prefill
    /// queue or the batch calls this first.
    pub(crate) fn replay_accelerator_work(&mut self, now: Timestamp) {
        while self.accelerator.get_finish_time()
            < now.min(self.compute_timeout_at).min(self.next_tick_at)
        {
            let finished_at = self.accelerator.get_finish_time();
            self.finish_accelerator_work(finished_at);
            self.run_pending_work(finished_at);
        }
    }

    pub(crate) fn finish_accelerator_work(&mut self, now: Timestamp) {
        if let Some(duration) = self.accelerator.poll_finished(now) {
            self.counters.busy_time += duration;
            match self.settings.role {
                Role::Prefill => self.finish_prefill_chunk(),
                _ => self.finish_decode_step(now),
            }
        }
    }

    /// Returns when the first work ends that has an output, or any time after the next tick.
    pub(crate) fn predict_compute_timeout(&self) -> Timestamp {
        let accelerator = &self.accelerator;
        if accelerator.is_idle() {
            return Timestamp::MAX;
        }
        match self.settings.role {
            Role::Prefill => {
                accelerator.predict_finish_time(self.list_timerless_chunks(), self.next_tick_at)
            }
            _ => accelerator.predict_finish_time(self.list_timerless_steps(), self.next_tick_at),
        }
    }
}
