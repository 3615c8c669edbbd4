//! The flex requests of a run. They have no latency targets, so no other figure about requests includes them.

use serde::{Deserialize, Serialize};

use super::ceiling::Demand;
use crate::statistics::{GroupReport, GroupStatistics};
use crate::{RequestRecord, RunPlan};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlexReport {
    /// The scored arrivals. A good one has the right answer before its deadline.
    #[serde(flatten)]
    pub requests: GroupReport,
    /// Of the good flex requests whose first token came in the scored time.
    pub good_input_tokens_per_second: f64,
    /// The rate of such requests of both tiers, over the ceiling for their lengths and actual cache hits. So it
    /// is the share of the scarcest resource that did useful work.
    pub fleet_ceiling_share: f64,
}

#[derive(Default)]
pub(super) struct FlexStatistics {
    pub requests: GroupStatistics,
    good_input_tokens: u64,
    served: Demand,
}

impl FlexStatistics {
    /// Adds a good request of either tier, whose first token came in the scored time.
    pub fn add_served_record(&mut self, record: &RequestRecord, plan: &RunPlan) {
        if plan.is_flex_tenant(record.tenant_index) {
            self.good_input_tokens += u64::from(record.prompt_tokens);
        }
        let served = RequestRecord {
            reusable_tokens: record.cached_tokens,
            reference_cached_tokens: record.cached_tokens,
            reference_ssd_tokens: 0,
            ..record.clone()
        };
        self.served.add_record(&served, &plan.model);
    }

    /// `seconds` is the length of the scored time.
    pub fn create_report(&self, plan: &RunPlan, seconds: f64) -> FlexReport {
        let ceiling = self.served.compute_ceiling(&plan.hardware, plan.fleet);
        FlexReport {
            requests: self.requests.create_report(),
            good_input_tokens_per_second: self.good_input_tokens as f64 / seconds,
            fleet_ceiling_share: self.served.get_request_count()
                / seconds
                / ceiling.requests_per_second.max(f64::MIN_POSITIVE),
        }
    }
}
