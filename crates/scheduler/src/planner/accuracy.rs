//! Compares predicted first tokens with reported ones, and derives the margin that plans leave.

use crate::status::PredictionErrors;

/// The least margin, and the step by which a missed budget widens it, as a share of the first-token
/// target.
const MARGIN_STEP_SHARE: f64 = 0.02;
/// The widest margin, as a share of the first-token target.
const MAX_MARGIN_SHARE: f64 = 0.25;
/// The margin is steady when this share of the admitted requests miss their budgets.
const ACCEPTED_MISS_SHARE: f64 = 0.002;

/// What a plan said of its first token.
#[derive(Clone, Copy, Debug)]
pub struct Prediction {
    pub first_token_time: f64,
    /// A later first token misses the request's budget.
    pub latest_time: f64,
}

#[derive(Debug)]
pub struct Accuracy {
    first_token_target: f64,
    margin_share: f64,
}

impl Accuracy {
    pub fn new(first_token_target: f64) -> Self {
        Self {
            first_token_target,
            margin_share: MARGIN_STEP_SHARE,
        }
    }

    /// Returns the part of a first-token budget that a plan must leave unused.
    pub fn get_margin_seconds(&self) -> f64 {
        self.margin_share * self.first_token_target
    }

    pub fn record_first_token(
        &mut self,
        prediction: Prediction,
        time: f64,
        errors: &mut PredictionErrors,
    ) {
        let error = time - prediction.first_token_time;
        let bucket = PredictionErrors::UPPER_BOUNDS.partition_point(|&bound| bound < error);
        errors.counts[bucket] += 1;
        errors.sum_seconds += error;
        // A wider margin would not have prevented a larger error, which a fault causes.
        let is_missed = time > prediction.latest_time
            && error < self.first_token_target * MAX_MARGIN_SHARE * 2.0;
        let change = (f64::from(is_missed) - ACCEPTED_MISS_SHARE) * MARGIN_STEP_SHARE;
        self.margin_share = (self.margin_share + change).clamp(MARGIN_STEP_SHARE, MAX_MARGIN_SHARE);
    }
}
