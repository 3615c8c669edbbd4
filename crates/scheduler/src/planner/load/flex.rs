//! A worker's flex attempts: the last report, and the bookings made since. No other part of the load
//! view includes them, so other requests are planned as if there were none.

use kvfleet_protocol::{AttemptId, AttemptUpdate, FlexLoad, WorkerReport};

use super::UNCLAIMED_TIMEOUT_SECONDS;

/// What a flex plan adds to one worker.
#[derive(Clone, Copy, Debug)]
pub struct FlexBooking {
    pub attempt: AttemptId,
    pub time: f64,
    pub prefill_tokens: u64,
    pub prompt_tokens: u64,
    /// The prompt and the predicted output.
    pub final_tokens: u64,
}

#[derive(Clone, Debug, Default)]
pub struct FlexView {
    /// With `unreported`.
    pub load: FlexLoad,
    /// [`kvfleet_protocol::WorkerLoad::spare_decode_tokens`], less `unreported`.
    pub spare_tokens: f64,
    unreported: Vec<FlexBooking>,
}

impl FlexView {
    pub fn book_attempt(&mut self, booking: FlexBooking) {
        self.load.prefill_tokens += booking.prefill_tokens;
        self.load.pinned_tokens += booking.prompt_tokens;
        self.spare_tokens -= booking.final_tokens as f64;
        self.unreported.push(booking);
    }

    pub fn cancel_attempt(&mut self, attempt: AttemptId) {
        for booking in self
            .unreported
            .extract_if(.., |booking| booking.attempt == attempt)
        {
            self.load.prefill_tokens -= booking.prefill_tokens;
            self.load.pinned_tokens -= booking.prompt_tokens;
            self.spare_tokens += booking.final_tokens as f64;
        }
    }

    pub fn reconcile_report(&mut self, report_time: f64, report: &WorkerReport) {
        self.load = report.load.flex;
        // Bookings must be able to add to any reported value.
        self.load.prefill_tokens = self.load.prefill_tokens.min(u32::MAX.into());
        self.load.pinned_tokens = self.load.pinned_tokens.min(u32::MAX.into());
        self.spare_tokens = report.load.spare_decode_tokens as f64;
        for booking in std::mem::take(&mut self.unreported) {
            let attempt = booking.attempt;
            if report_time - booking.time < UNCLAIMED_TIMEOUT_SECONDS
                && !(report.updates).contains(&AttemptUpdate::FlexReserved { attempt })
            {
                self.book_attempt(booking);
            }
        }
    }
}
