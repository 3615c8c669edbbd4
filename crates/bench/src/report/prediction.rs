//! How far the first tokens of admitted requests were from the scheduler's predictions.

use serde::{Deserialize, Serialize};

use crate::RequestRecord;
use crate::statistics::{LatencyHistogram, LatencySummary, compute_share};

/// A first token is late if it follows its prediction by more than this many seconds.
const MAX_DELAY_SECONDS: f64 = 0.2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PredictionReport {
    /// The share of admitted requests whose first token was more than 200 ms late or never came.
    pub late_share: f64,
    pub absolute_error: LatencySummary,
}

#[derive(Default)]
pub(super) struct PredictionErrors {
    late_count: u64,
    absolute_errors: LatencyHistogram,
}

impl PredictionErrors {
    pub fn add_record(&mut self, record: &RequestRecord) {
        if let Some(predicted_at) = record
            .predicted_first_token_at
            .filter(|_| record.get_last_call().is_admitted())
        {
            let error = record.first_token_at.unwrap_or(f64::INFINITY) - predicted_at;
            self.late_count += u64::from(error > MAX_DELAY_SECONDS);
            self.absolute_errors.add_seconds(error.abs());
        }
    }

    pub fn create_report(&self) -> Option<PredictionReport> {
        let absolute_error = self.absolute_errors.create_summary();
        (absolute_error.count > 0).then(|| PredictionReport {
            late_share: compute_share(self.late_count, absolute_error.count),
            absolute_error,
        })
    }
}
