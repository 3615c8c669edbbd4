//! Start-time fair queueing of flex tenants across gateways, each of which orders only its own queue.
//! See journal/flex-tier.md.

use kvfleet_protocol::{PlanRequest, TenantId};
use rustc_hash::FxHashMap;

struct TenantShare {
    /// Its planned prompt tokens over its weight.
    virtual_time: f64,
    /// Until then it counts as having waiting requests.
    backlog_end_time: f64,
}

#[derive(Default)]
pub struct FlexShares {
    /// Those that have a backlog, or are ahead of `virtual_time`.
    tenants: FxHashMap<TenantId, TenantShare>,
    /// The least of the tenants with a backlog. It never decreases, so an idle tenant saves no credit.
    virtual_time: f64,
}

fn get_weight(request: &PlanRequest) -> f64 {
    request.tenant_weight.map_or(1, Into::into).into()
}

impl FlexShares {
    /// Returns by how many tokens the request's tenant is ahead of those with a backlog.
    pub fn measure_lead_tokens(&mut self, now: f64, request: &PlanRequest) -> f64 {
        let backlogged = (self.tenants.values()).filter(|share| now < share.backlog_end_time);
        let Some(least_time) = backlogged.map(|share| share.virtual_time).reduce(f64::min) else {
            *self = Self::default();
            return 0.0;
        };
        self.virtual_time = self.virtual_time.max(least_time);
        (self.tenants).retain(|_, share| {
            now < share.backlog_end_time || share.virtual_time > self.virtual_time
        });
        (self.find_or_insert_share(request).virtual_time - self.virtual_time) * get_weight(request)
    }

    /// A lead beyond `max_lead_tokens` is capacity that the others could not use, and they get no credit for it.
    pub fn record_plan(&mut self, request: &PlanRequest, max_lead_tokens: f64) {
        let (share, weight) = (self.find_or_insert_share(request), get_weight(request));
        let start_time = share.virtual_time;
        share.virtual_time += f64::from(request.prompt_tokens) / weight;
        self.virtual_time = self.virtual_time.max(start_time - max_lead_tokens / weight);
    }

    pub fn record_refusal(&mut self, request: &PlanRequest, backlog_end_time: f64) {
        self.find_or_insert_share(request).backlog_end_time = backlog_end_time;
    }

    fn find_or_insert_share(&mut self, request: &PlanRequest) -> &mut TenantShare {
        let share = self.tenants.entry(request.tenant).or_insert(TenantShare {
            virtual_time: 0.0,
            backlog_end_time: 0.0,
        });
        share.virtual_time = share.virtual_time.max(self.virtual_time);
        share
    }
}
