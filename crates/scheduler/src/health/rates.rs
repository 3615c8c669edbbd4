//! The rates at which plans use a worker's link and SSD, from the worker's own estimates.

use kvfleet_protocol::{RateEstimates, WorkerProfile};

use crate::planner::control::MeasuredRates;

/// A transfer needs both of its ends at once, so the links of a busy fleet deliver only this share
/// of their rates (journal/link-scheduling.md).
const PLANNED_LINK_SHARE: f64 = 0.94;

pub(super) struct DeviceRates {
    nominal_ssd_rate: Option<f64>,
    estimates: Option<RateEstimates>,
}

impl DeviceRates {
    pub fn new(profile: &WorkerProfile) -> Self {
        Self {
            nominal_ssd_rate: profile.ssd_read_bytes_per_second,
            estimates: None,
        }
    }

    /// Returns the rates for plans if `estimates` differ from the previous ones.
    pub fn record_estimates(&mut self, estimates: RateEstimates) -> Option<MeasuredRates> {
        (self.estimates.replace(estimates) != Some(estimates)).then_some(MeasuredRates {
            egress: Some(PLANNED_LINK_SHARE * estimates.egress as f64),
            ingress: Some(PLANNED_LINK_SHARE * estimates.ingress as f64),
            ssd_read: Some(estimates.ssd_read as f64),
        })
    }

    /// Returns the SSD's rate as a share of the nominal one, if it has one.
    pub fn get_ssd_share(&self) -> Option<f64> {
        Some(self.estimates?.ssd_read as f64 / self.nominal_ssd_rate?)
    }
}
