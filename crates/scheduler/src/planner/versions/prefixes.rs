//! What recent requests show of a cached prefix: whether it is one session's, and whether that has moved.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

use crate::table::ShardedTable;

/// A count loses a factor of e over this time.
const COUNT_WINDOW: Duration = Duration::from_secs(60);
/// A prefix with this `request_count` is a common prompt.
const MIN_SHARED_COUNT: f32 = 8.0;

#[derive(Clone, Copy, Default)]
pub(super) struct Prefix {
    /// The requests that were no longer than an earlier one. Each turn of a session is longer than the last.
    request_count: f32,
    max_prompt_tokens: u32,
    /// The prefix that its session has on the destination can look shorter while a holder restarts.
    pub has_moved: bool,
    used_at: Timestamp,
}

impl Prefix {
    pub fn is_shared(&self) -> bool {
        self.request_count >= MIN_SHARED_COUNT
    }
}

/// By the hash of the prefix's last key.
#[derive(Default)]
pub(super) struct PrefixTable(ShardedTable<Prefix, 6>);

impl PrefixTable {
    pub fn record_request(&mut self, now: Timestamp, key: u64, prompt_tokens: u32) -> Prefix {
        self.update_prefix(now, key, |prefix| {
            prefix.request_count += f32::from(prompt_tokens <= prefix.max_prompt_tokens);
            prefix.max_prompt_tokens = prefix.max_prompt_tokens.max(prompt_tokens);
        })
    }

    pub fn record_move(&mut self, now: Timestamp, key: u64) {
        self.update_prefix(now, key, |prefix| prefix.has_moved = true);
    }

    fn update_prefix(
        &mut self,
        now: Timestamp,
        key: u64,
        change: impl FnOnce(&mut Prefix),
    ) -> Prefix {
        let mut prefix = self.0.remove(key, |_| true).unwrap_or_default();
        prefix.request_count *= (-(now - prefix.used_at).div_duration_f32(COUNT_WINDOW)).exp();
        prefix.used_at = now;
        change(&mut prefix);
        let is_expired = |other: &Prefix| {
            now - other.used_at > COUNT_WINDOW * if other.has_moved { 30 } else { 1 }
        };
        self.0.insert_expiring(key, prefix, is_expired);
        prefix
    }
}
