//! Shares a limited resource of one node among tenants.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use kvfleet_config::{ApiKey, Reloader};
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

#[derive(Default)]
struct TenantUsage {
    amount: AtomicI64,
    is_removed: AtomicBool,
}

#[derive(Default)]
struct TenantTable {
    /// API keys bound the number of entries.
    usages: HashMap<String, Arc<TenantUsage>>,
    /// The tenants that have an API key.
    tenant_count: usize,
}

impl TenantTable {
    fn set_tenants(&mut self, api_keys: &[ApiKey]) {
        let tenants = HashSet::<_>::from_iter(api_keys.iter().map(|key| &key.tenant));
        self.tenant_count = tenants.len();
        self.usages.retain(|tenant, usage| {
            let is_removed = !tenants.is_empty() && !tenants.contains(tenant);
            usage.is_removed.store(is_removed, Ordering::Relaxed);
            Arc::strong_count(usage) > 1
        });
    }
}

/// A sole tenant may take the whole limit. Tenants that a reload adds then get their reserved parts
/// beyond it.
pub struct TenantQuota {
    limit: i64,
    total_amount: Arc<AtomicI64>,
    tenants: Arc<Mutex<TenantTable>>,
}

impl TenantQuota {
    /// `total_amount` receives the sum of all charges.
    pub fn new(limit: usize, api_keys: &[ApiKey], total_amount: Arc<AtomicI64>) -> Self {
        let mut tenants = TenantTable::default();
        tenants.set_tenants(api_keys);
        Self {
            limit: limit.try_into().unwrap_or(i64::MAX),
            total_amount,
            tenants: Arc::new(tenants.into()),
        }
    }

    /// Makes the shares follow the API keys of each reloaded configuration.
    pub fn add_reload_hook(&self, reloader: &Reloader) -> anyhow::Result<()> {
        let tenants = self.tenants.clone();
        reloader.add_hook(move |config| {
            let (tenants, api_keys) = (tenants.clone(), config.security.api_keys.clone());
            Ok(Box::new(move || tenants.lock().set_tenants(&api_keys)))
        })
    }

    pub fn count_tenants(&self) -> usize {
        self.tenants.lock().tenant_count
    }

    /// Returns a charge of 0.
    pub fn create_charge(&self, tenant: &str) -> QuotaCharge {
        let usages = &mut self.tenants.lock().usages;
        QuotaCharge {
            total_amount: self.total_amount.clone(),
            usage: usages.entry(tenant.into()).or_default().clone(),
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
            if tenant_amount <= reserved_amount / tenant_count.max(1)
                && -free_amount <= reserved_amount
            {
                return Ok(());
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
    usage: Arc<TenantUsage>,
    amount: usize,
}

impl QuotaCharge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Returns whether a reload has removed the tenant's last API key.
    pub fn is_tenant_removed(&self) -> bool {
        self.usage.is_removed.load(Ordering::Relaxed)
    }

    /// Returns the sum of all charges, and that of the tenant's.
    pub fn resize(&mut self, amount: usize) -> (i64, i64) {
        let change = amount as i64 - std::mem::replace(&mut self.amount, amount) as i64;
        let add_change = |sum: &AtomicI64| sum.fetch_add(change, Ordering::Relaxed) + change;
        (
            add_change(&self.total_amount),
            add_change(&self.usage.amount),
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
        let create_key = |index: usize| ApiKey::new(index.to_string(), index.to_string());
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

    #[test]
    fn shares_follow_the_tenants_of_a_reload() {
        let quota = TenantQuota::new(1600, &create_keys(1), Arc::default());
        let reloader = Reloader::default();
        quota.add_reload_hook(&reloader).unwrap();
        let reload_tenants = |tenant_count| {
            let mut config = kvfleet_config::Config::default();
            config.security.api_keys = create_keys(tenant_count);
            reloader
                .reload_config(&Default::default(), Ok(config))
                .unwrap();
        };
        let acquire_all =
            |tenant| Vec::from_iter(std::iter::from_fn(|| quota.acquire_unit(tenant).ok()));
        let earlier_charges = acquire_all("0");
        reload_tenants(2);
        assert_eq!((earlier_charges.len(), acquire_all("1").len()), (1600, 100));
        drop(earlier_charges);
        assert_eq!(acquire_all("0").len(), 1200);
        let charge = quota.acquire_unit("1").unwrap();
        assert!(!charge.is_tenant_removed());
        reload_tenants(1);
        assert!(charge.is_tenant_removed());
        assert_eq!(acquire_all("0").len(), 1599);
    }
}
