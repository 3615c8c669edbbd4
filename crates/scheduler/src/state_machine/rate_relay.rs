//! The scheduler's replica of the rate ledger. No decision of the scheduler reads it: it relays the gateways'
//! charges, and orders them. See `journal/rate-limits.md`.

use std::collections::BTreeMap;

use kvfleet_protocol::{
    NodeId, RateAmounts, RateKind, RateLedger, RateUpdate, TenantId, Timestamp,
};

#[derive(Default)]
pub(super) struct RateRelay {
    pub ledger: RateLedger,
    /// For each gateway, the totals of the tenants of its last updates, just after those were merged.
    merged_totals: BTreeMap<NodeId, BTreeMap<TenantId, RateAmounts>>,
}

impl RateRelay {
    /// Returns the updates to relay.
    pub fn merge_updates(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        updates: &[RateUpdate],
    ) -> Vec<RateUpdate> {
        let new_updates = self.ledger.merge_updates(now, updates);
        let totals = (updates.iter().map(RateUpdate::get_tenant))
            .map(|tenant| (tenant, self.sum_charges(now, tenant)))
            .collect();
        self.merged_totals.insert(gateway, totals);
        new_updates
    }

    /// Returns the totals for a query of `gateway`. They lack the charges that arrived between its updates and
    /// that query, so that two requests cannot each be refused for the other.
    pub fn create_receipt(
        &mut self,
        now: Timestamp,
        gateway: NodeId,
        tenant: TenantId,
    ) -> RateAmounts {
        let totals = self.sum_charges(now, tenant);
        (self.merged_totals.get(&gateway))
            .and_then(|tenants| tenants.get(&tenant))
            .map_or(totals, |merged| {
                std::array::from_fn(|index| merged[index].min(totals[index]))
            })
    }

    /// Includes the prompts that may be cached, so that receipts order those too.
    fn sum_charges(&mut self, now: Timestamp, tenant: TenantId) -> RateAmounts {
        let mut totals = self.ledger.get_totals(now, tenant);
        let total = &mut totals[RateKind::UncachedTokens as usize];
        *total = total.saturating_add(self.ledger.get_estimated_tokens(now, tenant));
        totals
    }

    pub fn remove_gateway(&mut self, gateway: NodeId) {
        self.merged_totals.remove(&gateway);
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use kvfleet_protocol::RateEntryKey;

    use super::*;

    #[test]
    fn a_receipt_lacks_the_charges_that_arrived_after_its_own() {
        let (now, tenant, mut relay) = (Timestamp::ZERO, TenantId(1), RateRelay::default());
        let gateways = [1, 2].map(|port| {
            let (mut ledger, key) = (RateLedger::default(), RateEntryKey(port.into(), 0));
            let gateway = SocketAddr::from(([127, 0, 0, 1], port)).into();
            ledger.add_amounts(now, tenant, key, [1, 0, 0, 0]);
            relay.merge_updates(
                now,
                gateway,
                ledger.find_update(now, tenant, key).as_slice(),
            );
            gateway
        });
        let receipts = gateways.map(|gateway| relay.create_receipt(now, gateway, tenant)[0]);
        assert_eq!(receipts, [1, 2]);
    }

    #[test]
    fn a_receipt_includes_the_estimates_up_to_its_own() {
        let (now, tenant, mut relay) = (Timestamp::ZERO, TenantId(1), RateRelay::default());
        let gateways = [1, 2].map(|port| {
            let key = RateEntryKey(port.into(), 0).to_prediction_key();
            let gateway = SocketAddr::from(([127, 0, 0, 1], port)).into();
            let mut ledger = RateLedger::default();
            ledger.add_amounts(now, tenant, key, [0, 5000, 0, 0]);
            let update = ledger.find_update(now, tenant, key);
            relay.merge_updates(now, gateway, update.as_slice());
            gateway
        });
        let receipts = gateways.map(|gateway| relay.create_receipt(now, gateway, tenant)[1]);
        assert_eq!(receipts, [5000, 10_000]);
    }
}
