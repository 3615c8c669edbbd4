//! What tenants have used in the last minute, replicated on every gateway and scheduler.
//! See `journal/rate-limits.md`.
//!
//! An entry has one writer, and its highest version wins, so updates may be repeated, reordered or
//! relayed by any node.
//!
//! What a request has used and what it is predicted to use are in separate entries, because the predictions of a
//! lost gateway do not come true: its answers stop, or another gateway continues and charges them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Message, TenantId, Timestamp};

/// How long an admitted request counts against its tenant's limits.
pub const RATE_WINDOW: Duration = Duration::from_secs(60);
/// A replica counts another writer's prediction entry for this long after its last update.
pub const RATE_PREDICTION_LIFETIME: Duration = Duration::from_secs(3);
/// A writer announces an expiry within a second. After this time, any replica does.
const EXPIRY_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A repeated update corrects the expiry of an entry that was read over this much too late.
pub const MAX_RATE_UPDATE_DELAY: Duration = Duration::from_secs(1);
/// Marks the second in the key of a prediction entry. To nodes of 0.5.0, that is an ordinary entry.
const PREDICTION_FLAG: u32 = 1 << 31;
const UNCACHED: usize = RateKind::UncachedTokens as usize;
/// The `error.code` of a refusal, as at OpenAI.
pub const RATE_LIMIT_CODE: &str = "rate_limit_exceeded";
const MAX_MESSAGE_UPDATES: usize = 1024;
/// Keeps a snapshot within a connection's queue.
const MAX_SNAPSHOT_UPDATES: usize = 200 * MAX_MESSAGE_UPDATES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum RateKind {
    #[default]
    Requests,
    UncachedTokens,
    CachedTokens,
    OutputTokens,
}

impl RateKind {
    pub const ALL: [Self; 4] = [
        Self::Requests,
        Self::UncachedTokens,
        Self::CachedTokens,
        Self::OutputTokens,
    ];

    /// Returns the config key of the limit.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Requests => "requests_per_minute",
            Self::UncachedTokens => "uncached_tokens_per_minute",
            Self::CachedTokens => "cached_tokens_per_minute",
            Self::OutputTokens => "output_tokens_per_minute",
        }
    }
}

/// Indexed by [`RateKind`].
pub type RateAmounts = [u64; RateKind::ALL.len()];

/// A random id of the gateway process that writes an entry, and a second on that process's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RateEntryKey(pub u64, pub u32);

impl RateEntryKey {
    /// Returns the key of the predictions for the requests of this entry. Its output tokens have yet to be
    /// generated, and its uncached tokens are of prompts that may be cached.
    pub fn to_prediction_key(self) -> Self {
        Self(!self.0, self.1 | PREDICTION_FLAG)
    }

    fn is_prediction(self) -> bool {
        self.1 & PREDICTION_FLAG != 0
    }
}

/// An entry's tenant, key, version, amounts and remaining milliseconds. A tuple omits the field names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateUpdate(TenantId, RateEntryKey, u32, RateAmounts, u16);

impl RateUpdate {
    pub fn get_tenant(&self) -> TenantId {
        self.0
    }

    /// The last update of an entry. A node that has read earlier ones late, as after a pause, would
    /// otherwise keep the entry for as much longer.
    pub fn create_expiry(tenant: TenantId, key: RateEntryKey) -> Self {
        Self(tenant, key, u32::MAX, RateAmounts::default(), 0)
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    version: u32,
    amounts: RateAmounts,
    expires_at: Timestamp,
    /// Of another writer's prediction entry: when its `amounts` become zero.
    stale_at: Option<Timestamp>,
}

#[derive(Default)]
struct TenantWindow {
    entries: BTreeMap<RateEntryKey, Entry>,
    expiry_order: BTreeSet<(Timestamp, RateEntryKey)>,
    stale_order: BTreeSet<(Timestamp, RateEntryKey)>,
    /// Of the entries without predictions, and of those with them.
    totals: [RateAmounts; 2],
}

impl TenantWindow {
    fn remove_entry(&mut self, key: RateEntryKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.expiry_order.remove(&(entry.expires_at, key));
            if let Some(stale_at) = entry.stale_at {
                self.stale_order.remove(&(stale_at, key));
            }
            let totals = &mut self.totals[usize::from(key.is_prediction())];
            (totals.iter_mut().zip(entry.amounts))
                .for_each(|(total, amount)| *total = total.wrapping_sub(amount));
        }
    }

    fn replace_entry(&mut self, key: RateEntryKey, entry: Entry) {
        self.remove_entry(key);
        self.entries.insert(key, entry);
        self.expiry_order.insert((entry.expires_at, key));
        (self.stale_order).extend(entry.stale_at.map(|stale_at| (stale_at, key)));
        let totals = &mut self.totals[usize::from(key.is_prediction())];
        (totals.iter_mut().zip(entry.amounts))
            .for_each(|(total, amount)| *total = total.wrapping_add(amount));
    }

    /// Yields the entries that count towards `kind`.
    fn iter_by_expiry(&self, kind: RateKind) -> impl DoubleEndedIterator<Item = &Entry> {
        (self.expiry_order.iter())
            .filter(move |(_, key)| !(key.is_prediction() && kind == RateKind::UncachedTokens))
            .map(|(_, key)| &self.entries[key])
    }
}

#[derive(Default)]
pub struct RateLedger {
    /// The configuration bounds the number of tenants, and the window their entries.
    windows: BTreeMap<TenantId, TenantWindow>,
    /// The latest second of each writer that has expired. A relay that was paused cannot restore earlier ones.
    expired_seconds: BTreeMap<u64, u32>,
    /// The entries whose expiry no node has announced yet, and when each expired.
    unannounced_expiries: BTreeMap<(TenantId, RateEntryKey), Timestamp>,
    next_expiry_scan_at: Timestamp,
}

impl RateLedger {
    /// Returns the tenant's window without its expired entries.
    fn get_window(&mut self, now: Timestamp, tenant: TenantId) -> &mut TenantWindow {
        let window = self.windows.entry(tenant).or_default();
        while let Some(&(expires_at, key)) = window.expiry_order.first()
            && expires_at <= now
        {
            if window.entries[&key].version < u32::MAX && !key.is_prediction() {
                self.unannounced_expiries.insert((tenant, key), expires_at);
            }
            window.remove_entry(key);
            let second = self.expired_seconds.entry(key.0).or_default();
            *second = key.1.max(*second);
        }
        while let Some(&(stale_at, key)) = window.stale_order.first()
            && stale_at <= now
        {
            // It keeps its version, so that only a later update restores its amounts.
            let entry = Entry {
                amounts: RateAmounts::default(),
                stale_at: None,
                ..window.entries[&key]
            };
            window.replace_entry(key, entry);
        }
        window
    }

    /// Includes the predicted output, but not [`Self::get_estimated_tokens`].
    pub fn get_totals(&mut self, now: Timestamp, tenant: TenantId) -> RateAmounts {
        let [used, mut predicted] = self.get_window(now, tenant).totals;
        predicted[UNCACHED] = 0;
        std::array::from_fn(|index| used[index].wrapping_add(predicted[index]))
    }

    /// Returns the tokens of the admitted prompts of which no plan has said yet what is cached.
    pub fn get_estimated_tokens(&mut self, now: Timestamp, tenant: TenantId) -> u64 {
        self.get_window(now, tenant).totals[1][UNCACHED]
    }

    /// Returns the number of gateways that have charged `tenant` in the window.
    pub fn count_writers(&mut self, now: Timestamp, tenant: TenantId) -> usize {
        let entries = &self.get_window(now, tenant).entries;
        let find_next_writer = |key: &&RateEntryKey| {
            let later_keys = (Excluded(RateEntryKey(key.0, u32::MAX)), Unbounded);
            entries.range(later_keys).next().map(|(key, _)| key)
        };
        std::iter::successors(entries.keys().next(), find_next_writer)
            .filter(|key| !key.is_prediction())
            .count()
    }

    /// Returns the time until the tenant's total of `kind` has fallen to `target`.
    pub fn find_wait(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        kind: RateKind,
        target: u64,
    ) -> Duration {
        let window = self.get_window(now, tenant);
        let mut kept_amount = 0u64;
        let last_expired = window.iter_by_expiry(kind).rev().find(|entry| {
            kept_amount = kept_amount.saturating_add(entry.amounts[kind as usize]);
            kept_amount > target
        });
        last_expired.map_or(Duration::ZERO, |entry| entry.expires_at - now)
    }

    /// Only the writer of `key` may call it. The entry then lasts for a whole window.
    pub fn add_amounts(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        key: RateEntryKey,
        amounts: RateAmounts,
    ) {
        let window = self.get_window(now, tenant);
        let old = window.entries.get(&key).copied().unwrap_or_default();
        let entry = Entry {
            version: old.version + 1,
            amounts: std::array::from_fn(|index| old.amounts[index] + amounts[index]),
            expires_at: now + RATE_WINDOW,
            stale_at: None,
        };
        window.replace_entry(key, entry);
    }

    /// Replaces a part of what [`Self::add_amounts`] added, unless that has expired.
    pub fn replace_amounts(
        &mut self,
        now: Timestamp,
        tenant: TenantId,
        key: RateEntryKey,
        [removed, added]: [RateAmounts; 2],
    ) {
        let window = self.get_window(now, tenant);
        if let Some(&old) = window.entries.get(&key) {
            let entry = Entry {
                version: old.version + 1,
                amounts: std::array::from_fn(|index| {
                    old.amounts[index] - removed[index] + added[index]
                }),
                ..old
            };
            window.replace_entry(key, entry);
        }
    }

    /// Returns the updates to relay: those that were new, and every expiry.
    pub fn merge_updates(&mut self, now: Timestamp, updates: &[RateUpdate]) -> Vec<RateUpdate> {
        let merge_update = |&RateUpdate(tenant, key, version, amounts, remaining_ms): &_| {
            let old = self.get_window(now, tenant).entries.get(&key).copied();
            let expires_at = now + Duration::from_millis(remaining_ms.into());
            let is_new = match old {
                Some(old) if old.version == version => {
                    old.expires_at - expires_at > MAX_RATE_UPDATE_DELAY
                }
                Some(old) => old.version < version,
                None => (self.expired_seconds.get(&key.0)).is_none_or(|&second| second < key.1),
            };
            if is_new {
                let entry = Entry {
                    version,
                    amounts,
                    expires_at,
                    stale_at: key.is_prediction().then(|| now + RATE_PREDICTION_LIFETIME),
                };
                self.get_window(now, tenant).replace_entry(key, entry);
            }
            if remaining_ms == 0 {
                self.unannounced_expiries.remove(&(tenant, key));
            }
            is_new || remaining_ms == 0
        };
        updates.iter().copied().filter(merge_update).collect()
    }

    /// Returns the expiries that their writers have not announced, as when those have stopped. A delay only
    /// extends an entry, so no replica's expiry is early.
    pub fn take_overdue_expiries(&mut self, now: Timestamp) -> Vec<RateUpdate> {
        if now < self.next_expiry_scan_at {
            return Vec::new();
        }
        self.next_expiry_scan_at = now + EXPIRY_SCAN_INTERVAL;
        let is_due = |window: &TenantWindow| {
            (window.expiry_order.first()).is_some_and(|&(expires_at, _)| expires_at <= now)
        };
        let tenants =
            (self.windows.iter()).filter_map(|(&id, window)| is_due(window).then_some(id));
        for tenant in Vec::from_iter(tenants) {
            self.get_window(now, tenant);
        }
        (self.unannounced_expiries)
            .extract_if(.., |_, expired_at| {
                now - *expired_at >= EXPIRY_ANNOUNCEMENT_TIMEOUT
            })
            .map(|((tenant, key), _)| RateUpdate::create_expiry(tenant, key))
            .collect()
    }

    /// Returns `None` if the entry has expired.
    pub fn find_update(
        &self,
        now: Timestamp,
        tenant: TenantId,
        key: RateEntryKey,
    ) -> Option<RateUpdate> {
        let entry = self.windows.get(&tenant)?.entries.get(&key)?;
        let remaining_ms = (entry.expires_at - now).as_millis() as u16;
        (remaining_ms > 0).then_some(RateUpdate(
            tenant,
            key,
            entry.version,
            entry.amounts,
            remaining_ms,
        ))
    }

    /// Returns what a new connection starts with. It has the entries of gateways that have stopped.
    pub fn create_snapshot(&self, now: Timestamp) -> Vec<Message> {
        let keys = (self.windows.iter())
            .flat_map(|(&tenant, window)| window.entries.keys().map(move |&key| (tenant, key)));
        let updates = keys.filter_map(|(tenant, key)| self.find_update(now, tenant, key));
        pack_rate_updates(&Vec::from_iter(updates.take(MAX_SNAPSHOT_UPDATES))).collect()
    }
}

pub fn pack_rate_updates(updates: &[RateUpdate]) -> impl Iterator<Item = Message> {
    (updates.chunks(MAX_MESSAGE_UPDATES)).map(|chunk| Message::RateUpdates(Arc::from(chunk)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId(1);

    fn get_time(seconds: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn repeated_reordered_and_late_updates_count_once() {
        let (mut writer, mut reader) = (RateLedger::default(), RateLedger::default());
        let key = RateEntryKey(7, 0);
        writer.add_amounts(get_time(0), TENANT, key, [1, 0, 0, 400]);
        let first = writer.find_update(get_time(0), TENANT, key).unwrap();
        writer.replace_amounts(get_time(5), TENANT, key, [[0, 0, 0, 300], [0; 4]]);
        let second = writer.find_update(get_time(5), TENANT, key).unwrap();
        // The reader's clock is 100 s ahead.
        let merged = reader.merge_updates(get_time(105), &[second, first, second]);
        assert_eq!(merged, [second]);
        assert_eq!(reader.get_totals(get_time(159), TENANT), [1, 0, 0, 100]);
        let wait = reader.find_wait(get_time(159), TENANT, RateKind::OutputTokens, 99);
        assert_eq!(wait, Duration::from_secs(1));
        assert_eq!(reader.merge_updates(get_time(160), &[first, second]), []);
        assert_eq!(reader.get_totals(get_time(160), TENANT), [0; 4]);
    }
}
