//! Which running sequence leaves a decode worker, for lack of memory or for a role switch.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{TenantId, Timestamp};
use rustc_hash::FxHashMap;

use crate::engine::DecodeId;

/// A role switch moves a sequence only if its KV crosses a link in this time, which with a new
/// plan and a step keeps the gap in its stream under 250 ms.
const MAX_MIGRATION_TRANSFER_TIME: Duration = Duration::from_millis(100);
/// Migrations start no faster than this share of the link carries their KV, so that none waits
/// behind another.
const MIGRATION_LINK_SHARE: f64 = 0.5;
/// The least time between two migrations, which leaves the scheduler time to see each.
const MIN_MIGRATION_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub(super) struct SequenceSize {
    pub id: DecodeId,
    pub tenant: TenantId,
    pub context_tokens: u64,
}

/// Returns the sequence that is cheapest to move, of the tenant that holds the most memory.
pub(super) fn select_overflow_victim(sequences: &[SequenceSize]) -> Option<DecodeId> {
    let mut totals = FxHashMap::<TenantId, u64>::default();
    for sequence in sequences {
        *totals.entry(sequence.tenant).or_default() += sequence.context_tokens;
    }
    let (tenant, _) = totals
        .into_iter()
        .max_by_key(|&(tenant, total)| (total, tenant))?;
    let own = sequences
        .iter()
        .filter(|sequence| sequence.tenant == tenant);
    own.min_by_key(|sequence| sequence.context_tokens)
        .map(|sequence| sequence.id)
}

/// Paces the migrations of a role switch.
pub(super) struct MigrationPacer {
    bytes_per_token: f64,
    /// The link time up to here is spent on earlier migrations.
    link_free_at: Timestamp,
    tick_interval: Duration,
}

impl MigrationPacer {
    pub fn new(config: &Config) -> Self {
        Self {
            bytes_per_token: config.model.bytes_per_token.into(),
            link_free_at: Timestamp::ZERO,
            tick_interval: config.worker.get_tick_interval(),
        }
    }

    /// Returns the sequences to move in this tick. The smallest go first, since the others may
    /// finish meanwhile.
    pub fn select_sequences(
        &mut self,
        now: Timestamp,
        link_bytes_per_second: u64,
        mut sequences: Vec<SequenceSize>,
    ) -> Vec<DecodeId> {
        let seconds_per_token = self.bytes_per_token / link_bytes_per_second.max(1) as f64;
        sequences.sort_by_key(|sequence| sequence.context_tokens);
        self.link_free_at = self.link_free_at.max(now - self.tick_interval);
        let selected = sequences.into_iter().map_while(|sequence| {
            let time = Duration::from_secs_f64(sequence.context_tokens as f64 * seconds_per_token);
            (time <= MAX_MIGRATION_TRANSFER_TIME && self.link_free_at <= now).then(|| {
                self.link_free_at += time
                    .div_f64(MIGRATION_LINK_SHARE)
                    .max(MIN_MIGRATION_INTERVAL);
                sequence.id
            })
        });
        selected.collect()
    }
}
