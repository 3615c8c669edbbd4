//! Shares `gateway.body_memory_limit` among tenants.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use kvfleet_config::Config;
use parking_lot::Mutex;

use crate::error::ApiError;

/// A body above this size cannot take the last quarter of the memory, so a few stalled uploads do
/// not lock out ordinary requests. It also bounds what is allocated before bytes arrive.
pub(super) const LARGE_BODY_BYTES: usize = 1 << 20;

pub(crate) struct BodyMemory {
    total_bytes: Arc<AtomicI64>,
    /// API keys bound the number of entries.
    tenant_bytes: Mutex<HashMap<String, Arc<AtomicI64>>>,
    limit_bytes: i64,
    /// Beyond this, one of several tenants may hold only as much as is still free.
    guaranteed_bytes: i64,
    /// The keys at the start name several tenants. A reload can add others.
    has_several_tenants: bool,
}

impl BodyMemory {
    pub fn new(config: &Config, total_bytes: Arc<AtomicI64>) -> Self {
        let keys = &config.security.api_keys;
        let has_several_tenants = keys.iter().any(|key| key.tenant != keys[0].tenant);
        Self {
            total_bytes,
            tenant_bytes: Mutex::default(),
            limit_bytes: config.gateway.body_memory_limit.as_u64() as i64,
            guaranteed_bytes: config.gateway.max_body_size.as_u64() as i64,
            has_several_tenants,
        }
    }

    pub fn create_charge(&self, tenant: &str) -> MemoryCharge {
        MemoryCharge {
            total_bytes: self.total_bytes.clone(),
            tenant_bytes: self
                .tenant_bytes
                .lock()
                .entry(tenant.into())
                .or_default()
                .clone(),
            byte_count: 0,
        }
    }

    /// Resizes the `charge` of a body, and fails if it does not fit. No body is charged more than
    /// `gateway.max_body_size`, so that each valid one fits into an idle gateway.
    pub fn grow_charge(
        &self,
        charge: &mut MemoryCharge,
        byte_count: usize,
    ) -> Result<(), ApiError> {
        let byte_count = byte_count.min(self.guaranteed_bytes as usize);
        let (total_bytes, tenant_bytes) = charge.resize(byte_count);
        let free_bytes = self.limit_bytes - total_bytes;
        if tenant_bytes > self.guaranteed_bytes.max(free_bytes)
            && (self.has_several_tenants || self.tenant_bytes.lock().len() > 1)
        {
            return Err(ApiError::refuse_over_share("gateway.body_memory_limit"));
        }
        let reserved_bytes = if byte_count > LARGE_BODY_BYTES {
            self.limit_bytes / 4
        } else {
            0
        };
        match free_bytes < reserved_bytes {
            true => Err(ApiError::refuse_locally(
                "gateway.body_memory_limit is reached",
            )),
            false => Ok(()),
        }
    }
}

/// Bytes counted against the limit until this is dropped.
pub(crate) struct MemoryCharge {
    total_bytes: Arc<AtomicI64>,
    tenant_bytes: Arc<AtomicI64>,
    byte_count: usize,
}

impl MemoryCharge {
    /// Returns the sum of all charges, and that of the tenant's.
    pub fn resize(&mut self, byte_count: usize) -> (i64, i64) {
        let change = byte_count as i64 - std::mem::replace(&mut self.byte_count, byte_count) as i64;
        let tenant_bytes = self.tenant_bytes.fetch_add(change, Ordering::Relaxed) + change;
        (
            self.total_bytes.fetch_add(change, Ordering::Relaxed) + change,
            tenant_bytes,
        )
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::ApiKey;

    use super::*;

    #[test]
    fn one_tenant_leaves_memory_for_the_largest_body_of_another() {
        let mut config = Config::default();
        let keys = ["heavy", "light"].map(|name| ApiKey {
            key: name.into(),
            tenant: name.into(),
        });
        config.security.api_keys = keys.into();
        let memory = BodyMemory::new(&config, Arc::default());
        let charge_bytes = |tenant, byte_count| {
            let mut charge = memory.create_charge(tenant);
            memory.grow_charge(&mut charge, byte_count).map(|()| charge)
        };
        let charges: Vec<_> = std::iter::from_fn(|| charge_bytes("heavy", 1 << 20).ok()).collect();
        assert_eq!(charges.len(), 128);
        assert_eq!(
            charge_bytes("heavy", 1).err().unwrap().code,
            "over_fair_share"
        );
        assert!(charge_bytes("light", config.gateway.max_body_size.as_u64() as usize).is_ok());
        drop(charges);
        assert_eq!(memory.total_bytes.load(Ordering::Relaxed), 0);
    }
}
