//! Shares a limited resource of one node among tenants.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use kvfleet_config::ApiKey;
use parking_lot::Mutex;

/// The limit divided by this is reserved, in equal parts for all tenants.
const RESERVE_DIVISOR: i64 = 8;
/// Beyond its reserved part, a tenant may hold this multiple of what stays free.
const MAX_FREE_MULTIPLE: i64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuotaError {
    /// What is still free is kept for the other tenants.
    OverShare,
    LimitReached,
}

/// A sole tenant may take the whole limit.
pub struct TenantQuota {
    limit: i64,
    total_amount: Arc<AtomicI64>,
    /// API keys bound the number of entries. A tenant that a reload adds enters at its first charge.
    tenant_amounts: Mutex<HashMap<String, Arc<AtomicI64>>>,
}

impl TenantQuota {
    /// `total_amount` receives the sum of all charges.
    pub fn new(limit: usize, api_keys: &[ApiKey], total_amount: Arc<AtomicI64>) -> Self {
        let entries = (api_keys.iter()).map(|key| (key.tenant.clone(), Arc::default()));
        Self {
            limit: limit.try_into().unwrap_or(i64::MAX),
            total_amount,
            tenant_amounts: Mutex::new(entries.collect()),
        }
    }

    pub fn count_tenants(&self) -> usize {
        self.tenant_amounts.lock().len()
    }

    /// Returns a charge of 0.
    pub fn create_charge(&self, tenant: &str) -> QuotaCharge {
        let mut tenant_amounts = self.tenant_amounts.lock();
        QuotaCharge {
            total_amount: self.total_amount.clone(),
            tenant_amount: tenant_amounts.entry(tenant.into()).or_default().clone(),
            amount: 0,
        }
    }

    pub fn acquire_unit(&self, tenant: &str) -> Result<QuotaCharge, QuotaError> {
        let mut charge = self.create_charge(tenant);
        let (total_amount, tenant_amount) = charge.resize(1);
        self.check_amounts(total_amount, tenant_amount)?;
        Ok(charge)
    }

    /// Checks the result of [`QuotaCharge::resize`].
    pub fn check_amounts(&self, total_amount: i64, tenant_amount: i64) -> Result<(), QuotaError> {
        let free_amount = self.limit - total_amount;
        let reserved_amount = self.limit / RESERVE_DIVISOR;
        if free_amount < reserved_amount
            || tenant_amount > free_amount.saturating_mul(MAX_FREE_MULTIPLE)
        {
            let tenant_count = self.count_tenants() as i64;
            if tenant_count > 1 && tenant_amount > (reserved_amount / tenant_count).max(1) {
                return Err(QuotaError::OverShare);
            }
        }
        match free_amount < 0 {
            true => Err(QuotaError::LimitReached),
            false => Ok(()),
        }
    }
}

/// An amount that counts against the limit until this is dropped.
pub struct QuotaCharge {
    total_amount: Arc<AtomicI64>,
    tenant_amount: Arc<AtomicI64>,
    amount: usize,
}

impl QuotaCharge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Returns the sum of all charges, and that of the tenant's.
    pub fn resize(&mut self, amount: usize) -> (i64, i64) {
        let change = amount as i64 - std::mem::replace(&mut self.amount, amount) as i64;
        let add_change = |sum: &AtomicI64| sum.fetch_add(change, Ordering::Relaxed) + change;
        (
            add_change(&self.total_amount),
            add_change(&self.tenant_amount),
        )
    }
}

impl Drop for QuotaCharge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Each key is its tenant's name: "0", "1" and so on.
    pub fn create_keys(tenant_count: usize) -> Vec<ApiKey> {
        let create_key = |index: usize| ApiKey {
            key: index.to_string(),
            tenant: index.to_string(),
        };
        (0..tenant_count).map(create_key).collect()
    }

    /// Returns the units that each tenant gets if they take all that they can, one after another.
    fn exhaust_quota(limit: usize, tenant_count: usize) -> Vec<usize> {
        let keys = create_keys(tenant_count);
        let quota = TenantQuota::new(limit, &keys, Arc::default());
        let charges: Vec<Vec<_>> = (keys.iter())
            .map(|key| std::iter::from_fn(|| quota.acquire_unit(&key.tenant).ok()).collect())
            .collect();
        charges.iter().map(Vec::len).collect()
    }

    #[test]
    fn every_tenant_gets_its_reserved_part_whatever_the_others_hold() {
        assert_eq!(exhaust_quota(1600, 1), [1600]);
        assert_eq!(exhaust_quota(1600, 2), [1200, 200]);
        assert_eq!(exhaust_quota(2, 2), [1, 1]);
        for tenant_count in [3, 10, 200] {
            let counts = exhaust_quota(1600, tenant_count);
            assert!(counts.iter().all(|&count| count >= 200 / tenant_count));
            assert!(counts.iter().sum::<usize>() <= 1600);
        }
    }
}
