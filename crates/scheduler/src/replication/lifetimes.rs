//! Grants the lifetimes that requests ask for, as far as the homes of their blocks have capacity.
//!
//! Workers report what they hold, so the quotas survive a scheduler's restart. See
//! journal/cache-lifetimes.md.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AttemptId, BlockClass, BlockKey, CacheLifetime, LifetimeUsage, PlanRequest, TenantId,
    Timestamp, WorkerLoad, WorkerProfile,
};

use super::homes::REPORT_TIMEOUT;
use super::stripe::{Stripe, StripeState};
use crate::WorkerIndex;
use crate::table::{ShardedTable, hash_identifier};
use crate::workers::WorkerMap;

/// A grant that the worker's reports may not show yet.
#[derive(Clone)]
struct RecentGrant {
    attempt: AttemptId,
    tenant: TenantId,
    byte_count: u64,
    expires_at: Timestamp,
}

#[derive(Clone, Default)]
struct WorkerQuota {
    /// Differs for each start of a worker, because a restart ends its lifetimes.
    registration_number: u64,
    dram_bytes: u64,
    ssd_bytes: u64,
    usage: LifetimeUsage,
    recent_grants: Vec<RecentGrant>,
}

impl WorkerQuota {
    fn get_reported_bytes(&self, tenant: TenantId) -> u64 {
        let listed = self
            .usage
            .tenant_bytes
            .iter()
            .find(|entry| entry.0 == tenant);
        listed.map_or(self.usage.max_unlisted_bytes, |entry| entry.1)
    }

    /// Only the renewal of a grant that never took effect, such as a cancelled request's, can exceed
    /// what `count_available_bytes` allows a lone tenant. The reports then end the free renewals.
    fn allows_renewal(&self, tenant: TenantId, share: f64) -> bool {
        let max_bytes = (self.ssd_bytes.max(self.dram_bytes) as f64 * share) as u64;
        self.usage.total_bytes <= max_bytes && self.get_reported_bytes(tenant) <= max_bytes / 2
    }

    /// A tenant may hold as much as it leaves free, so there is always capacity for a new tenant. Blocks
    /// that wait for the SSD or for its wear budget must fit in `share` of DRAM.
    fn count_available_bytes(&self, tenant: TenantId, share: f64) -> u64 {
        let usage = &self.usage;
        let mut tenant_bytes = self.get_reported_bytes(tenant);
        let mut recent_bytes = 0;
        for grant in &self.recent_grants {
            recent_bytes += grant.byte_count;
            tenant_bytes += grant.byte_count * u64::from(grant.tenant == tenant);
        }
        let count_free_bytes = |capacity_bytes: u64, used_bytes: u64| {
            ((capacity_bytes as f64 * share) as u64).saturating_sub(used_bytes + recent_bytes)
        };
        let free_bytes = count_free_bytes(self.ssd_bytes.max(self.dram_bytes), usage.total_bytes);
        (free_bytes.saturating_sub(tenant_bytes) / 2)
            .min(count_free_bytes(self.dram_bytes, usage.unwritten_bytes))
    }
}

pub(super) struct LifetimeQuotas {
    share: f64,
    max_duration: Duration,
    workers: WorkerMap<WorkerQuota>,
    registration_count: u64,
    /// The ends of the lifetimes of granted prefixes, by `hash_grant` of their home and last key.
    /// Renewing such a prefix takes no capacity.
    granted_prefixes: ShardedTable<Timestamp, 10>,
}

impl LifetimeQuotas {
    pub fn new(config: &Config) -> Self {
        Self {
            share: config.pool.lifetime_share,
            max_duration: config.pool.max_idle_age,
            workers: WorkerMap::default(),
            registration_count: 0,
            granted_prefixes: ShardedTable::default(),
        }
    }

    pub fn add_worker(&mut self, worker: WorkerIndex, profile: &WorkerProfile) {
        self.registration_count += 1;
        let quota = WorkerQuota {
            registration_number: self.registration_count,
            dram_bytes: profile.dram_bytes,
            ..WorkerQuota::default()
        };
        self.workers.insert(worker, quota);
    }

    pub fn handle_load(&mut self, worker: WorkerIndex, load: &WorkerLoad) {
        let quota = &mut self.workers[worker];
        quota.ssd_bytes = load.ssd_usable_bytes;
        quota.usage = load.lifetimes.as_deref().cloned().unwrap_or_default();
    }

    /// Books the longest requested prefix for which the homes in `stripes` have capacity.
    pub fn grant_lifetime(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        block_bytes: u64,
        (stripes, stripe_blocks): (&[Stripe], u32),
        first_token_after: Duration,
    ) -> Option<CacheLifetime> {
        let requested = request.cache_hints.lifetime?;
        let keys = request.chain.iter().take(requested.block_count as usize);
        let end = (keys.take_while(|key| key.get_class() == BlockClass::Persistent)).count() as u32;
        let chain = &request.chain[..end as usize];
        let mut block_count = 0;
        for stripe in stripes {
            let (start, end) = (stripe.blocks.start, stripe.blocks.end.min(end));
            if start > block_count || start >= end {
                continue;
            }
            let charged_start = match stripe.state {
                StripeState::Stored(_) | StripeState::Ordered
                    if self.workers[stripe.worker].allows_renewal(request.tenant, self.share) =>
                {
                    self.find_granted_end(now, chain, stripe, stripe_blocks)
                        .min(end)
                }
                _ => start,
            };
            let quota = &mut self.workers[stripe.worker];
            quota.recent_grants.retain(|grant| now < grant.expires_at);
            let available_count =
                quota.count_available_bytes(request.tenant, self.share) / block_bytes;
            let charged_count = available_count.min((end - charged_start).into());
            quota
                .recent_grants
                .extend((charged_count > 0).then(|| RecentGrant {
                    attempt: request.attempt,
                    tenant: request.tenant,
                    byte_count: charged_count * block_bytes,
                    expires_at: now + first_token_after + REPORT_TIMEOUT,
                }));
            let granted_end = charged_start + charged_count as u32;
            block_count = match stripe.state {
                StripeState::Duplicate => block_count.min(granted_end),
                _ => granted_end,
            };
        }
        (block_count > 0).then(|| CacheLifetime {
            block_count,
            duration: requested.duration.min(self.max_duration),
        })
    }

    /// Releases the quota of a plan that was not admitted.
    pub fn cancel_grant(&mut self, attempt: AttemptId, stripes: &[Stripe]) {
        for stripe in stripes {
            (self.workers[stripe.worker].recent_grants).retain(|grant| grant.attempt != attempt);
        }
    }

    /// Records the ends of the stripes, and each of the last `stripe_blocks` blocks: those often hold a
    /// question, which the next request replaces.
    pub fn record_prefix(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        (stripes, stripe_blocks): (&[Stripe], u32),
        lifetime: CacheLifetime,
    ) {
        for stripe in stripes {
            let end = stripe.blocks.end.min(lifetime.block_count);
            for length in stripe.blocks.start + 1..=end {
                if length == end
                    || length.is_multiple_of(stripe_blocks)
                    || length + stripe_blocks >= lifetime.block_count
                {
                    let key = self.hash_grant(stripe.worker, chain[length as usize - 1]);
                    let end = self.granted_prefixes.remove(key, |_| true).unwrap_or(now);
                    let end = end.max(now + lifetime.duration);
                    (self.granted_prefixes).insert_expiring(key, end, |&other| other <= now);
                }
            }
        }
    }

    /// Returns the end of the blocks of `stripe` for which its worker has a lifetime.
    fn find_granted_end(
        &self,
        now: Timestamp,
        chain: &[BlockKey],
        stripe: &Stripe,
        stripe_blocks: u32,
    ) -> u32 {
        // The granted stripe may have been longer than `stripe`, which is in one tier.
        let last_length =
            (stripe.blocks.end.next_multiple_of(stripe_blocks)).min(chain.len() as u32);
        let is_granted = |length: &u32| {
            let key = self.hash_grant(stripe.worker, chain[*length as usize - 1]);
            (self.granted_prefixes.find(key, |&end| now < end)).is_some()
        };
        ((stripe.blocks.start + 1..=last_length).rfind(is_granted)).unwrap_or(stripe.blocks.start)
    }

    fn hash_grant(&self, worker: WorkerIndex, key: BlockKey) -> u64 {
        hash_identifier((
            key.to_head_fingerprint(),
            self.workers[worker].registration_number,
        ))
    }
}
