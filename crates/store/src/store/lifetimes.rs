//! Lifetimes that schedulers have granted. See journal/cache-lifetimes.md.
//!
//! Blocks with a lifetime are written first, and no write displaces them. They are lost only when
//! nothing else can be evicted: for a request's DRAM, or because the SSD tier shrinks.

use std::cmp::Reverse;

use kvfleet_protocol::{
    BlockClass, BlockKey, BlockRange, CacheLifetime, LifetimeUsage, Payload, Timestamp,
};

use super::Store;
use crate::queues::{Candidate, Queue};

/// Bounds the size of a report.
const MAX_LISTED_TENANTS: usize = 32;

impl<P: Payload> Store<P> {
    /// Applies `lifetime`, from `now`, to the home copies among `blocks`. A later end stays.
    pub fn extend_lifetime(
        &mut self,
        now: Timestamp,
        chain: &[BlockKey],
        blocks: BlockRange,
        lifetime: Option<CacheLifetime>,
    ) {
        let Some(lifetime) = lifetime.filter(|lifetime| blocks.start < lifetime.block_count) else {
            return;
        };
        let blocks = blocks.start..blocks.end.min(lifetime.block_count);
        let end = now + lifetime.duration.min(self.options.max_idle_age);
        for extent_range in self.find_extent_ranges_in(chain, &blocks) {
            self.update_spans(&extent_range, |span| {
                if span.class == BlockClass::Persistent {
                    span.lifetime_end = span.lifetime_end.max(end);
                }
            });
        }
    }

    pub(super) fn end_lifetimes(&mut self, now: Timestamp) {
        while self.accounting.lifetime_bytes > 0
            && let Some(candidate) = self.peek_queue(Queue::Lifetime)
            && candidate.time <= now
        {
            self.update_spans(&candidate.extent_range, |span| {
                span.lifetime_end = Timestamp::ZERO
            });
        }
    }

    pub(super) fn find_unwritten_lifetime(&mut self) -> Option<Candidate> {
        (self.accounting.dirty_lifetime_bytes > 0)
            .then(|| self.peek_queue(Queue::LifetimeDemotion))?
    }

    pub(super) fn measure_lifetime_usage(&self) -> Option<Box<LifetimeUsage>> {
        if self.accounting.lifetime_bytes == 0 {
            return None;
        }
        let mut tenant_bytes = Vec::from_iter(self.queues.list_lifetime_bytes());
        tenant_bytes.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let max_unlisted_bytes =
            (tenant_bytes.get(MAX_LISTED_TENANTS)).map_or(0, |&(_, bytes)| bytes);
        tenant_bytes.truncate(MAX_LISTED_TENANTS);
        Some(Box::new(LifetimeUsage {
            total_bytes: self.accounting.lifetime_bytes,
            unwritten_bytes: self.accounting.dirty_lifetime_bytes,
            tenant_bytes,
            max_unlisted_bytes,
        }))
    }
}
