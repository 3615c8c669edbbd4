//! Estimates how many requests a lost gateway has left without an outcome. Reports have counts, not ids.

use kvfleet_protocol::GatewayReport;

/// The share of the peak that remains after each report.
const PEAK_DECAY: f64 = 0.9;
/// The tolerance for a count's error, in standard deviations.
const TOLERATED_DEVIATIONS: f64 = 3.0;

#[derive(Default)]
pub(super) struct OpenRequests {
    /// At the gateway's last report.
    pub count: u64,
    /// Those of them that other gateways have resumed.
    resumed_count: u64,
    /// The recent peak of the completions between two reports.
    peak_completed_count: f64,
}

impl OpenRequests {
    pub fn record_report(&mut self, previous: Option<&GatewayReport>, report: &GatewayReport) {
        let completed_count = previous.map_or(0, |previous| {
            (report.outcomes.completed_count).saturating_sub(previous.outcomes.completed_count)
        });
        *self = Self {
            count: report.active_request_count * u64::from(!report.is_draining),
            resumed_count: 0,
            peak_completed_count: (self.peak_completed_count * PEAK_DECAY)
                .max(completed_count as f64),
        };
    }

    /// Returns how many of `resumed_count` resumptions can be of these requests.
    pub fn match_resumptions(&mut self, resumed_count: u64) -> u64 {
        let matched_count = resumed_count.min(self.count - self.resumed_count);
        self.resumed_count += matched_count;
        matched_count
    }

    /// Requests have arrived and ended since the last report, so `count` has a Poisson error. If clients
    /// resume, a remainder within that error is no evidence of a failure.
    pub fn estimate_lost_count(&self) -> u64 {
        let remaining_count = self.count - self.resumed_count;
        let tolerance = TOLERATED_DEVIATIONS * self.peak_completed_count.sqrt();
        match self.resumed_count > 0 && remaining_count as f64 <= tolerance {
            true => 0,
            false => remaining_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_can_have_ended_since_the_last_report_are_not_lost() {
        for (count, resumed_count, expected) in [(33, 30, 0), (33, 40, 0), (33, 20, 13), (3, 0, 3)]
        {
            let mut report = GatewayReport {
                active_request_count: count,
                ..GatewayReport::default()
            };
            report.outcomes.completed_count = 4;
            let mut requests = OpenRequests::default();
            requests.record_report(Some(&GatewayReport::default()), &report);
            requests.match_resumptions(resumed_count);
            assert_eq!(requests.estimate_lost_count(), expected);
        }
    }
}
