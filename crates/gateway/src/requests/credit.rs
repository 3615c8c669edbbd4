//! The gateway's admission credit: what it may admit while its plans are late.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfleet_model::compute_context_factor;
use kvfleet_protocol::{AdmissionCredit, NodeId, Precedence, TenantId, Timestamp};

/// A shed tenant may use credit while schedulers refuse less than this share of its first attempts.
/// Refusing every request whose plan is late would then mostly refuse those that a scheduler accepts.
const MAX_REFUSED_SHARE: f64 = 0.4;
/// The weight of one decision in that share.
const DECISION_WEIGHT: f64 = 1.0 / 32.0;

/// The gateway does not know what is cached, so a request is charged its whole prompt, both as
/// prefill and as decode memory. A token counts by its prefill time, which grows with its position.
#[derive(Default)]
pub(super) struct CreditAccount {
    scheduler: Option<NodeId>,
    expires_at: Timestamp,
    granted_tokens: u64,
    prefill_context_tokens: u32,
    worker_tokens_per_second: u64,
    /// Each with the share of its recent first attempts that were refused.
    shed_tenants: BTreeMap<TenantId, f64>,
    /// Charged to requests that have no plan yet. A grant does not know of them.
    unplanned_tokens: u64,
    /// Charged to requests that were planned after the last grant.
    planned_tokens: u64,
}

impl CreditAccount {
    /// Replaces the last grant, whichever scheduler made it.
    pub fn accept_grant(&mut self, now: Timestamp, scheduler: NodeId, credit: AdmissionCredit) {
        self.scheduler = Some(scheduler);
        self.expires_at = now + credit.valid_for.min(AdmissionCredit::LIFETIME);
        self.granted_tokens = credit.prefill_tokens.min(credit.decode_tokens);
        self.prefill_context_tokens = credit.prefill_context_tokens;
        self.worker_tokens_per_second = credit.worker_tokens_per_second;
        // A tenant that has just been shed has no credit until it has had about 20 plans.
        let get_share = |tenant| {
            *self
                .shed_tenants
                .get(tenant)
                .unwrap_or(&(2.0 * MAX_REFUSED_SHARE))
        };
        self.shed_tenants = (credit.shed_tenants.iter())
            .map(|tenant| (*tenant, get_share(tenant)))
            .collect();
        self.planned_tokens = 0;
    }

    /// Ends the credit if it came from `scheduler`.
    pub fn revoke_grant(&mut self, scheduler: NodeId) {
        if self.scheduler == Some(scheduler) {
            self.expires_at = Timestamp::ZERO;
        }
    }

    /// The last request may overdraw the account, so that a small share does not exclude long
    /// prompts.
    pub fn has_balance(&self, now: Timestamp) -> bool {
        now < self.expires_at && self.unplanned_tokens + self.planned_tokens < self.granted_tokens
    }

    pub fn get_granted_tokens(&self) -> u64 {
        self.granted_tokens
    }

    pub fn has_unsettled_charge(&self) -> bool {
        self.unplanned_tokens > 0
    }

    pub fn is_shed(&self, tenant: TenantId) -> bool {
        self.shed_tenants.contains_key(&tenant)
    }

    /// A scheduler has decided on a new request.
    pub fn record_decision(&mut self, tenant: TenantId, precedence: Precedence, is_refused: bool) {
        if precedence == Precedence::FirstAttempt
            && let Some(share) = self.shed_tenants.get_mut(&tenant)
        {
            *share += (f64::from(is_refused) - *share) * DECISION_WEIGHT;
        }
    }

    /// Half of a grant is reserved for the first attempts of tenants that are not shed.
    pub fn can_admit(&self, now: Timestamp, tenant: TenantId, precedence: Precedence) -> bool {
        let is_first_attempt = precedence == Precedence::FirstAttempt;
        let has_spare_half = self.unplanned_tokens + self.planned_tokens < self.granted_tokens / 2;
        self.has_balance(now)
            && match self.shed_tenants.get(&tenant) {
                Some(&share) => share < MAX_REFUSED_SHARE && is_first_attempt && has_spare_half,
                None => is_first_attempt || has_spare_half,
            }
    }

    fn compute_charge(&self, prompt_tokens: u32) -> u32 {
        let prompt_tokens = f64::from(prompt_tokens);
        let factor = compute_context_factor(prompt_tokens / 2.0, self.prefill_context_tokens);
        (prompt_tokens * factor) as u32
    }

    /// Returns the time of one worker for an uncached prompt, or zero if the scheduler has named no rate.
    pub fn predict_prefill_time(&self, prompt_tokens: u32) -> Duration {
        let charge = u64::from(self.compute_charge(prompt_tokens));
        let milliseconds = (charge * 1000).checked_div(self.worker_tokens_per_second);
        Duration::from_millis(milliseconds.unwrap_or(0))
    }

    /// A charge shows that a stall began before `now`, so the grant need not outlast that stall.
    /// Returns the charged tokens.
    pub fn charge_prompt(&mut self, now: Timestamp, prompt_tokens: u32) -> u32 {
        let token_count = self.compute_charge(prompt_tokens);
        self.expires_at = self.expires_at.min(now + AdmissionCredit::MAX_STALL);
        self.unplanned_tokens += u64::from(token_count);
        token_count
    }

    /// A request that was charged `token_count` has got its plan, or has ended.
    pub fn settle_charge(&mut self, token_count: u64) {
        self.unplanned_tokens -= token_count;
        self.planned_tokens += token_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_prompt_is_charged_the_prefill_time_of_its_positions() {
        let scheduler = std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into();
        for (prefill_context_tokens, expected_count) in [(0, 10), (50_000, 5)] {
            let (mut account, now) = (CreditAccount::default(), Timestamp::ZERO);
            let credit = AdmissionCredit {
                prefill_tokens: 1_000_000,
                prefill_context_tokens,
                decode_tokens: u64::MAX,
                valid_for: AdmissionCredit::LIFETIME,
                ..AdmissionCredit::default()
            };
            account.accept_grant(now, scheduler, credit);
            let charge = || (account.has_balance(now)).then(|| account.charge_prompt(now, 100_000));
            assert_eq!(std::iter::from_fn(charge).count(), expected_count);
        }
    }
}
