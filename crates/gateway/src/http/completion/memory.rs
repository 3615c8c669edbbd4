//! Shares `gateway.body_memory_limit` among tenants.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use kvfleet_config::{Config, Reloader};
use kvfleet_protocol::RefusalReason;
use kvfleet_transport::{QuotaCharge, QuotaError, TenantQuota};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

use crate::answer::DeltaQueue;
use crate::error::ApiError;
use crate::parsing::RequestOptions;
use crate::requests::Refusal;

/// A body above this size cannot take the last quarter of the memory, so a few stalled uploads do
/// not lock out ordinary requests. It also bounds what is allocated before bytes arrive.
pub(super) const LARGE_BODY_BYTES: usize = 1 << 20;
/// `gateway.max_connections` bounds the memory of options up to this size.
const UNCHARGED_OPTION_BYTES: usize = 1 << 10;
/// Flex requests have this multiple of the limit. Most keep both their body and its token ids.
const FLEX_LIMIT_FACTOR: usize = 2;

/// [`StoreBuffers`] have the limit divided by this.
const STORE_BUFFER_DIVISOR: u64 = 4;

/// Bounds the inputs and events of stored responses that are on their way to or from the store. They
/// belong to accepted work and are soon freed, so their tasks wait instead of being refused.
pub(super) struct StoreBuffers {
    limit_bytes: u32,
    free_bytes: Semaphore,
    /// Only the holder of a tenant's lock waits for `free_bytes`, so tenants take turns.
    queue_locks: parking_lot::Mutex<HashMap<String, Arc<Mutex<()>>>>,
}

impl StoreBuffers {
    /// A `byte_count` above the limit takes all of it.
    pub async fn reserve_bytes(&self, tenant: &str, byte_count: usize) -> SemaphorePermit<'_> {
        let queue_lock = (self.queue_locks.lock().entry(tenant.into()).or_default()).clone();
        let _guard = queue_lock.lock().await;
        let byte_count = byte_count.min(self.limit_bytes as usize) as u32;
        (self.free_bytes.acquire_many(byte_count).await).expect("the semaphore is never closed")
    }
}

/// Bytes counted against the limit until this is dropped.
pub(crate) type MemoryCharge = QuotaCharge;

pub(crate) struct BodyMemory {
    pub(super) store_buffers: Arc<StoreBuffers>,
    quota: TenantQuota,
    /// Flex requests hold memory for minutes, so they take none from the others.
    flex_quota: TenantQuota,
    /// The deltas of admitted answers cannot be refused, so they take no memory from other tenants either.
    delta_quota: TenantQuota,
    total_bytes: Arc<AtomicI64>,
    limit_bytes: i64,
    /// One of several tenants may hold more than this only while half of the memory stays free.
    guaranteed_bytes: i64,
}

impl BodyMemory {
    pub fn new(config: &Config, total_bytes: Arc<AtomicI64>) -> Self {
        let limit_bytes = config.gateway.body_memory_limit.as_u64();
        let buffer_bytes = u32::try_from(limit_bytes / STORE_BUFFER_DIVISOR).unwrap_or(u32::MAX);
        Self {
            store_buffers: Arc::new(StoreBuffers {
                limit_bytes: buffer_bytes,
                free_bytes: Semaphore::new(buffer_bytes as usize),
                queue_locks: Default::default(),
            }),
            total_bytes: total_bytes.clone(),
            quota: TenantQuota::new(limit_bytes as usize, &config.security.api_keys, total_bytes),
            flex_quota: TenantQuota::new(
                (limit_bytes as usize).saturating_mul(FLEX_LIMIT_FACTOR),
                &config.security.api_keys,
                Arc::default(),
            ),
            delta_quota: TenantQuota::new(
                limit_bytes as usize,
                &config.security.api_keys,
                Arc::default(),
            ),
            limit_bytes: limit_bytes as i64,
            guaranteed_bytes: config.gateway.max_body_size.as_u64() as i64,
        }
    }

    pub fn has_several_tenants(&self) -> bool {
        self.quota.count_tenants() > 1
    }

    pub fn create_charge(&self, tenant: &str) -> MemoryCharge {
        self.quota.create_charge(tenant)
    }

    /// Fails if the last quarter is in use, which is kept for small bodies that are freed at submission.
    pub fn check_reserve(&self) -> Result<(), ApiError> {
        match self.is_in_reserve(self.total_bytes.load(Ordering::Relaxed)) {
            true => Err(refuse_for_memory(QuotaError::LimitReached)),
            false => Ok(()),
        }
    }

    /// It cannot fail, since the request is admitted. Later bodies are refused instead.
    pub fn charge_options(&self, tenant: &str, options: &RequestOptions) -> Option<MemoryCharge> {
        let byte_count = options.count_list_bytes();
        (byte_count > UNCHARGED_OPTION_BYTES).then(|| {
            let mut charge = match options.service_tier.is_flex() {
                true => self.create_flex_charge(tenant),
                false => self.create_charge(tenant),
            };
            charge.resize(byte_count);
            charge
        })
    }

    /// Returns whether a quarter is in use. From a half on, one of several tenants can be refused.
    pub fn is_filling_up(&self) -> bool {
        self.total_bytes.load(Ordering::Relaxed) > self.limit_bytes / 4
    }

    pub fn create_flex_charge(&self, tenant: &str) -> MemoryCharge {
        self.flex_quota.create_charge(tenant)
    }

    /// Charges the `byte_count` that a flex request keeps while it waits. Each one fits into an idle gateway.
    pub fn charge_flex_request(
        &self,
        tenant: &str,
        byte_count: usize,
    ) -> Result<MemoryCharge, ApiError> {
        let mut charge = self.create_flex_charge(tenant);
        let (total_bytes, tenant_bytes) = charge.resize(byte_count.min(self.limit_bytes as usize));
        match self.flex_quota.check_amounts(total_bytes, tenant_bytes) {
            Ok(()) => Ok(charge),
            Err(_) => Err(Refusal::Scheduler(RefusalReason::NoSpareCapacity).into()),
        }
    }

    /// Returns `None` unless an engine formats the answer.
    pub fn create_delta_queue(
        &self,
        tenant: &str,
        options: &RequestOptions,
    ) -> Option<Arc<DeltaQueue>> {
        (options.is_engine_formatted)
            .then(|| DeltaQueue::new(self.delta_quota.create_charge(tenant)).into())
    }

    /// Fails if one of several tenants has more deltas than the limit.
    pub fn check_delta_memory(&self, tenant: &str) -> Result<(), ApiError> {
        let (_, tenant_bytes) = self.delta_quota.create_charge(tenant).resize(0);
        match tenant_bytes > self.limit_bytes && self.has_several_tenants() {
            true => Err(ApiError::refuse_over_share(
                "gateway.body_memory_limit for answers that an engine formats",
            )),
            false => Ok(()),
        }
    }

    pub fn add_reload_hooks(&self, reloader: &Reloader) -> anyhow::Result<()> {
        self.quota.add_reload_hook(reloader)?;
        self.delta_quota.add_reload_hook(reloader)?;
        self.flex_quota.add_reload_hook(reloader)
    }

    fn is_in_reserve(&self, total_bytes: i64) -> bool {
        self.limit_bytes - total_bytes < self.limit_bytes / 4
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
        let result = if tenant_bytes > self.guaranteed_bytes
            && free_bytes < self.limit_bytes / 2
            && self.has_several_tenants()
        {
            Err(QuotaError::OverShare)
        } else if byte_count > LARGE_BODY_BYTES && self.is_in_reserve(total_bytes) {
            Err(QuotaError::LimitReached)
        } else {
            self.quota.check_amounts(total_bytes, tenant_bytes)
        };
        result.map_err(refuse_for_memory)
    }
}

fn refuse_for_memory(error: QuotaError) -> ApiError {
    ApiError::refuse_for_quota(error, "gateway.body_memory_limit")
}

#[cfg(test)]
mod tests {
    use kvfleet_config::ApiKey;

    use super::*;

    fn create_memory(tenants: &[&str]) -> BodyMemory {
        let mut config = Config::default();
        let keys = tenants.iter().map(|&name| ApiKey::new(name, name));
        config.security.api_keys = keys.collect();
        BodyMemory::new(&config, Arc::default())
    }

    #[test]
    fn one_tenant_leaves_memory_for_the_largest_body_of_another() {
        let memory = create_memory(&["heavy", "light"]);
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
        assert!(charge_bytes("light", memory.guaranteed_bytes as usize).is_ok());
        drop(charges);
        assert_eq!(memory.create_charge("heavy").resize(0), (0, 0));
    }

    #[test]
    fn large_deltas_refuse_only_their_own_tenant_until_their_answers_end() {
        let memory = create_memory(&["heavy", "light"]);
        let queue = DeltaQueue::new(memory.delta_quota.create_charge("heavy"));
        for (first_index, mebibytes, is_refused) in
            [(0, 200, false), (0, 200, false), (1, 60, true)]
        {
            queue.insert_deltas(first_index, vec!["a".repeat(mebibytes << 20)]);
            assert_eq!(memory.check_delta_memory("heavy").is_err(), is_refused);
        }
        memory.check_delta_memory("light").unwrap();
        drop(queue);
        memory.check_delta_memory("heavy").unwrap();
    }

    #[test]
    fn a_flex_backlog_leaves_memory_for_other_requests_and_other_tenants() {
        let memory = create_memory(&["batch", "other"]);
        let charges = Vec::from_iter(std::iter::from_fn(|| {
            memory.charge_flex_request("batch", 1 << 20).ok()
        }));
        assert_eq!(charges.len(), 384);
        memory.charge_flex_request("other", 32 << 20).unwrap();
        (memory.grow_charge(&mut memory.create_charge("batch"), 32 << 20)).unwrap();
    }

    /// Known issue: each limit holds by itself, but nothing bounds their sum.
    #[test]
    #[should_panic(expected = "one tenant can hold")]
    fn the_shares_of_one_tenant_fit_into_a_gibibyte() {
        let (memory, gateway) = (
            create_memory(&["heavy", "light"]),
            Config::default().gateway,
        );
        let charge_body = || {
            let mut charge = memory.create_charge("heavy");
            (memory.grow_charge(&mut charge, 1 << 20).is_ok()).then_some(charge)
        };
        let charge_flex_request = || memory.charge_flex_request("heavy", 1 << 20).ok();
        let charges = Vec::from_iter(
            std::iter::from_fn(charge_body).chain(std::iter::from_fn(charge_flex_request)),
        );
        let byte_count = charges.iter().map(MemoryCharge::get_amount).sum::<usize>()
            + memory.store_buffers.limit_bytes as usize
            + gateway.tokenizer_cache_size.as_u64() as usize
            + gateway.max_connections / 4 * 3 * crate::http::socket::BUFFER_BYTES;
        assert!(
            byte_count <= 1 << 30,
            "one tenant can hold {} MiB",
            byte_count >> 20
        );
    }

    #[test]
    fn two_tenants_leave_memory_for_the_largest_body_of_a_third() {
        let memory = create_memory(&["light", "first", "second"]);
        let (mut light_charge, mut charges) = (memory.create_charge("light"), Vec::new());
        for tenant in ["first", "second"] {
            charges.extend(std::iter::from_fn(|| {
                let mut charge = memory.create_charge(tenant);
                (memory.grow_charge(&mut charge, 1 << 20).is_ok()).then_some(charge)
            }));
        }
        memory.grow_charge(&mut light_charge, 32 << 20).unwrap();
    }
}
