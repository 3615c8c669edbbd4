//! Grants the lifetimes that requests ask for, as far as the homes of their blocks have capacity.
//!
//! Workers report their totals and which blocks have a lifetime, so quotas and free renewals survive
//! a reconnection and a scheduler's restart. See journal/cache-lifetimes.md.

use std::cmp::Reverse;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AttemptId, BlockClass, BlockRange, CacheLifetime, Chain, LifetimeUsage, PlanRequest, TenantId,
    Timestamp, WorkerLoad, WorkerProfile,
};
use kvfleet_store::count_common_keys;

use super::homes::{REPORT_TIMEOUT, Stripes};
use super::stripe::{Stripe, StripeState};
use crate::WorkerIndex;
use crate::index::{ChainLookup, Holding};
use crate::workers::WorkerMap;

/// A grant that the worker's reports may not show yet.
#[derive(Clone)]
struct RecentGrant {
    /// `None` once a second plan depends on it.
    attempt: Option<AttemptId>,
    tenant: TenantId,
    chain: Chain,
    blocks: BlockRange,
    byte_count: u64,
    expires_at: Timestamp,
}

#[derive(Clone, Default)]
struct WorkerQuota {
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

    /// Returns false beyond what `count_available_bytes` allows a lone tenant, as after the SSD tier
    /// has shrunk. The excess then expires.
    fn allows_renewal(&self, tenant: TenantId, share: f64) -> bool {
        let max_bytes = (self.ssd_bytes.max(self.dram_bytes) as f64 * share) as u64;
        self.usage.total_bytes <= max_bytes && self.get_reported_bytes(tenant) <= max_bytes / 2
    }

    /// Returns the end of the leading `blocks` of `chain` that recent grants have booked, and keeps
    /// those grants until `expires_at`. Their own requests may have been cancelled.
    fn share_recent_grants(
        &mut self,
        chain: &Chain,
        mut blocks: BlockRange,
        expires_at: Timestamp,
    ) -> u32 {
        for grant in &mut self.recent_grants {
            if grant.blocks.contains(&blocks.start)
                && let end = count_common_keys(chain, &grant.chain).min(grant.blocks.end)
                && end.min(blocks.end) > blocks.start
            {
                (grant.attempt, grant.expires_at) = (None, grant.expires_at.max(expires_at));
                blocks.start = end.min(blocks.end);
            }
        }
        blocks.start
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
}

impl LifetimeQuotas {
    pub fn new(config: &Config) -> Self {
        Self {
            share: config.pool.lifetime_share,
            max_duration: config.pool.max_idle_age,
            workers: WorkerMap::default(),
        }
    }

    pub fn add_worker(&mut self, worker: WorkerIndex, profile: &WorkerProfile) {
        let quota = WorkerQuota {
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

    /// Books the longest requested prefix for which the homes in `stripes` have capacity. Blocks
    /// that have a lifetime on their home, or a booking for one, need none.
    pub fn grant_lifetime(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        block_bytes: u64,
        (stripes, lookup): (&[Stripe], &ChainLookup),
        first_token_after: Duration,
    ) -> Option<CacheLifetime> {
        let requested = request.cache_hints.lifetime?;
        let keys = request.chain.iter().take(requested.block_count as usize);
        let end = (keys.take_while(|key| key.get_class() == BlockClass::Persistent)).count() as u32;
        let expires_at = now + first_token_after + REPORT_TIMEOUT;
        let mut block_count = 0;
        for stripe in stripes {
            let (start, end) = (stripe.blocks.start, stripe.blocks.end.min(end));
            if start > block_count || start >= end {
                continue;
            }
            let quota = &mut self.workers[stripe.worker];
            quota.recent_grants.retain(|grant| now < grant.expires_at);
            let renewed_end = iter_lifetime_holdings(lookup)
                .filter(|holding| {
                    holding.worker == stripe.worker && holding.blocks.contains(&start)
                })
                .map(|holding| holding.blocks.end.min(end))
                .max()
                .filter(|_| quota.allows_renewal(request.tenant, self.share));
            let unreported = renewed_end.unwrap_or(start)..end;
            let charged_start = quota.share_recent_grants(&request.chain, unreported, expires_at);
            let available_count =
                quota.count_available_bytes(request.tenant, self.share) / block_bytes;
            let charged_count = available_count.min((end - charged_start).into());
            let granted_end = charged_start + charged_count as u32;
            quota
                .recent_grants
                .extend((charged_count > 0).then(|| RecentGrant {
                    attempt: Some(request.attempt),
                    tenant: request.tenant,
                    chain: request.chain.clone(),
                    blocks: charged_start..granted_end,
                    byte_count: charged_count * block_bytes,
                    expires_at,
                }));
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
            (self.workers[stripe.worker].recent_grants)
                .retain(|grant| grant.attempt != Some(attempt));
        }
    }
}

fn iter_lifetime_holdings(lookup: &ChainLookup) -> impl Iterator<Item = &Holding> {
    (lookup.get_holdings().iter()).filter(|holding| holding.has_lifetime)
}

/// Returns `stripes`, in which each block with several homes has the one that has a lifetime for it.
pub(super) fn prefer_lifetime_homes(stripes: Stripes, lookup: &ChainLookup) -> Stripes {
    let mut parts = Stripes::new();
    for mut stripe in stripes {
        while !stripe.blocks.is_empty() {
            let BlockRange { start, end } = stripe.blocks;
            let holding = iter_lifetime_holdings(lookup)
                .filter(|holding| holding.blocks.start < end && start < holding.blocks.end)
                .min_by_key(|holding| {
                    (holding.blocks.start.max(start), Reverse(holding.blocks.end))
                });
            let part = match holding {
                Some(holding) if holding.blocks.start <= start => Stripe {
                    blocks: start..holding.blocks.end.min(end),
                    worker: holding.worker,
                    state: StripeState::Stored(holding.tier),
                },
                _ => Stripe {
                    blocks: start..holding.map_or(end, |holding| holding.blocks.start),
                    ..stripe
                },
            };
            stripe.blocks.start = part.blocks.end;
            parts.push(part);
        }
    }
    parts
}
