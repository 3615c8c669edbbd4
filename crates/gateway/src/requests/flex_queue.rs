//! The flex requests of one deployment that wait for spare capacity, in weighted fair order of their
//! tenants. See `journal/flex-tier.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kvfleet_protocol::{RequestId, TenantId, Timestamp};

/// The time between two plan requests while the fleet has no spare capacity.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time for which spare capacity accumulates for a refused request, before shorter ones may bypass it.
const BYPASS_DELAY: Duration = Duration::from_secs(1);
/// The time over which the rate of started tokens is averaged.
const RATE_WINDOW_SECONDS: f64 = 30.0;
/// The prior rate counts like a measurement of this length.
const PRIOR_SECONDS: f64 = 1.0;

/// The first requests of a tenant, among which one may bypass those that are too long.
const MAX_BYPASS_CANDIDATES: usize = 1000;

/// Covers the requests that start in one round trip, while their followers are deferred.
const MAX_STARTED_PREFIXES: usize = 16;

/// The order within a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    /// A preempted request goes first, while its blocks are in the pool.
    pub is_new: bool,
    pub priority: i64,
    pub arrived_at: Timestamp,
    pub id: RequestId,
}

#[derive(Clone, Copy)]
pub(super) struct QueueEntry {
    pub tenant: TenantId,
    /// That of the tenant.
    pub weight: f64,
    /// Those of the prompt.
    pub tokens: u64,
    /// Requests with the same one share over half of their blocks.
    pub prefix: Option<u64>,
}

#[derive(Default)]
struct TenantQueue {
    weight: f64,
    /// Its started tokens over its weight. The tenant with the least goes next.
    virtual_time: f64,
    requests: BTreeMap<QueueKey, QueueEntry>,
    tokens_by_priority: BTreeMap<i64, u64>,
    keys_by_prefix: BTreeMap<u64, BTreeSet<QueueKey>>,
    /// The prefixes of requests that have started in their turn, each with that time, the last first.
    started_prefixes: Vec<(u64, Timestamp)>,
}

impl TenantQueue {
    /// Flex blocks stay cached for seconds, so the requests that were waiting with the prefix of a started one
    /// go before others of their priority.
    fn select_request(&self) -> Option<&QueueKey> {
        let first = self.requests.first_key_value()?.0;
        let follower = (self
            .started_prefixes
            .iter()
            .filter_map(|entry| self.find_follower(entry)))
        .find(|key| first.is_new && key.priority == first.priority);
        Some(follower.unwrap_or(first))
    }

    /// Returns the next request with at most `max_tokens`, if that is given.
    fn select_fitting_request(&self, max_tokens: Option<u64>) -> Option<&QueueKey> {
        let is_fitting = |entry: &QueueEntry| max_tokens.is_none_or(|limit| entry.tokens <= limit);
        (self
            .select_request()
            .filter(|key| is_fitting(&self.requests[key])))
        .or_else(|| {
            let mut candidates = self.requests.iter().take(MAX_BYPASS_CANDIDATES);
            Some(candidates.find(|(_, entry)| is_fitting(entry))?.0)
        })
    }

    fn find_follower(&self, (prefix, started_at): &(u64, Timestamp)) -> Option<&QueueKey> {
        (self.keys_by_prefix.get(prefix)?.first()).filter(|key| key.arrived_at <= *started_at)
    }
}

/// Consecutive refusals of the head of the queue.
#[derive(Clone, Copy)]
struct BlockedHead {
    /// Below its prompt's length. See [`FlexQueue::record_refusal`].
    max_bypass_tokens: u64,
    tokens: u64,
    first_refused_at: Timestamp,
    last_refused_at: Timestamp,
}

impl BlockedHead {
    /// Returns false once the request has left the head of the queue.
    fn is_current(&self, now: Timestamp) -> bool {
        now - self.last_refused_at < BYPASS_DELAY
    }

    /// Returns whether the head waits only for flex sequences to end, which later requests would replace.
    fn forbids_bypass(&self, now: Timestamp) -> bool {
        self.is_current(now) && self.max_bypass_tokens == 0
    }

    fn allows_bypass(&self, now: Timestamp) -> bool {
        self.is_current(now)
            && self.max_bypass_tokens > 0
            && now - self.first_refused_at >= BYPASS_DELAY
    }
}

#[derive(Default)]
pub(super) struct FlexQueue {
    /// Those with a request.
    tenants: BTreeMap<TenantId, TenantQueue>,
    /// That of the last tenant that had a turn.
    virtual_time: f64,
    /// Those of the tenants without a waiting request, while they exceed `virtual_time`.
    idle_virtual_times: BTreeMap<TenantId, f64>,
    /// Until when tenants get no turn.
    pause_end_times: BTreeMap<TenantId, Timestamp>,
    blocked_head: Option<BlockedHead>,
    /// Until the next poll, only prompts of at most this length get a turn.
    max_turn_tokens: Option<u64>,
    /// The requests that may ask for a plan now.
    turn_count: u32,
    polled_at: Timestamp,
    /// Decaying sums of the time for which requests have waited, and of the tokens that started in it.
    backlog_seconds: f64,
    started_tokens: f64,
    /// When a scheduler last planned or deferred a request, or the last pause of a tenant ends.
    pub decided_at: Timestamp,
}

impl FlexQueue {
    pub fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = RequestId> {
        (self.tenants.values()).flat_map(|queue| queue.requests.keys().map(|key| key.id))
    }

    pub fn has_preempted_request(&self) -> bool {
        let mut heads = (self.tenants.values()).filter_map(|queue| queue.requests.keys().next());
        heads.any(|key| !key.is_new)
    }

    pub fn count_requests(&self) -> usize {
        self.tenants
            .values()
            .map(|queue| queue.requests.len())
            .sum()
    }

    /// Returns whether a new request is predicted to wait at most `max_wait`, and its tenant has under its
    /// share of `max_count` requests. `prior_rate` estimates the spare tokens per second.
    pub fn has_capacity(
        &self,
        entry: QueueEntry,
        priority: i64,
        max_wait: Duration,
        max_count: usize,
        prior_rate: f64,
    ) -> bool {
        let Some(queue) = self.tenants.get(&entry.tenant) else {
            return true;
        };
        let share = queue.weight / self.tenants.values().map(|queue| queue.weight).sum::<f64>();
        let rate = (self.started_tokens + prior_rate * PRIOR_SECONDS)
            / (self.backlog_seconds + PRIOR_SECONDS);
        let earlier_tokens: u64 = queue
            .tokens_by_priority
            .range(..=priority)
            .map(|entry| entry.1)
            .sum();
        // A request may start with an earlier one that has its prefix, and is then cheap. It gets twice the wait.
        let has_leader = (entry
            .prefix
            .and_then(|prefix| queue.keys_by_prefix.get(&prefix)?.first()))
        .is_some_and(|key| key.priority <= priority);
        earlier_tokens as f64
            <= share * rate * max_wait.as_secs_f64() * f64::from(1 + u8::from(has_leader))
            && (queue.requests.len() as f64) < share * max_count as f64
    }

    pub fn insert(&mut self, now: Timestamp, entry: QueueEntry, key: QueueKey) {
        if self.is_empty() {
            self.decay_sums(now);
            self.turn_count = 0;
        }
        let queue = (self.tenants.entry(entry.tenant)).or_insert_with(|| TenantQueue {
            virtual_time: self.idle_virtual_times.remove(&entry.tenant).unwrap_or(0.0),
            ..TenantQueue::default()
        });
        (queue.weight, queue.virtual_time) =
            (entry.weight, queue.virtual_time.max(self.virtual_time));
        queue.requests.insert(key, entry);
        if let Some(prefix) = entry.prefix {
            queue.keys_by_prefix.entry(prefix).or_default().insert(key);
        }
        *queue.tokens_by_priority.entry(key.priority).or_default() += entry.tokens;
    }

    pub fn remove(&mut self, tenant: TenantId, key: QueueKey) {
        let Some(queue) = self.tenants.get_mut(&tenant) else {
            return;
        };
        let Some(QueueEntry { tokens, prefix, .. }) = queue.requests.remove(&key) else {
            return;
        };
        if let Some((prefix, keys)) =
            prefix.and_then(|prefix| Some((prefix, queue.keys_by_prefix.get_mut(&prefix)?)))
            && keys.remove(&key)
            && keys.is_empty()
        {
            queue.keys_by_prefix.remove(&prefix);
        }
        match queue.tokens_by_priority.get_mut(&key.priority) {
            Some(sum) if *sum > tokens => *sum -= tokens,
            _ => _ = queue.tokens_by_priority.remove(&key.priority),
        }
        if queue.requests.is_empty() {
            if queue.virtual_time > self.virtual_time {
                self.idle_virtual_times.insert(tenant, queue.virtual_time);
            }
            self.tenants.remove(&tenant);
        }
    }

    /// Each plan gives two more turns, so that the queue follows a large gain of capacity within a few round
    /// trips. Only a request that `is_new` counts for the rate, since the predicted wait is for those.
    pub fn record_plan(&mut self, now: Timestamp, entry: QueueEntry, key: QueueKey) {
        let is_new = key.is_new;
        if (self.blocked_head).is_some_and(|head| match head.forbids_bypass(now) {
            true => entry.tokens >= head.tokens,
            false => entry.tokens > head.max_bypass_tokens,
        }) {
            (self.blocked_head, self.max_turn_tokens) = (None, None);
        }
        if !self.is_empty() {
            // A second turn would go to the request behind the blocked head.
            let is_blocked = (self.blocked_head).is_some_and(|head| head.forbids_bypass(now));
            self.turn_count += 2 - u32::from(is_blocked);
            self.started_tokens += f64::from(is_new) * entry.tokens as f64;
        }
        if self.is_empty() {
            // Capacity that no tenant waits for is not charged.
            return self.idle_virtual_times.clear();
        }
        let tenant_time = match self.tenants.get_mut(&entry.tenant) {
            Some(queue) => &mut queue.virtual_time,
            None => (self.idle_virtual_times.entry(entry.tenant)).or_insert(self.virtual_time),
        };
        if self
            .blocked_head
            .is_some_and(|head| head.allows_bypass(now))
        {
            // Neither the blocked tenant nor a new one gains credit for the capacity that the head cannot use.
            self.virtual_time = self.virtual_time.max(*tenant_time);
        }
        *tenant_time += f64::from(is_new) * entry.tokens as f64 / entry.weight;
        if let Some(queue) = self.tenants.get_mut(&entry.tenant).filter(|_| is_new)
            && queue.requests.range(..key).all(|(other, _)| !other.is_new)
        {
            (queue.started_prefixes).splice(..0, entry.prefix.map(|prefix| (prefix, now)));
            queue.started_prefixes.truncate(MAX_STARTED_PREFIXES);
        }
    }

    /// A scheduler has no spare capacity for a prompt of `tokens`. Once the head has been refused for
    /// `BYPASS_DELAY`, each refusal gives a turn to a shorter prompt. Every poll still starts with the head.
    ///
    /// `max_prompt_tokens` would fit without flex sequences. Nothing bypasses a prompt within it, because
    /// that would keep its memory full. Without it, only a prompt of half the length does.
    pub fn record_refusal(&mut self, now: Timestamp, tokens: u64, max_prompt_tokens: Option<u32>) {
        let max_bypass_tokens = match max_prompt_tokens.map(u64::from) {
            None => tokens / 2,
            Some(max_tokens) if tokens > max_tokens => max_tokens,
            Some(_) => 0,
        };
        let head = match self.blocked_head.filter(|head| head.is_current(now)) {
            Some(head) if tokens <= head.max_bypass_tokens => head,
            previous => BlockedHead {
                max_bypass_tokens,
                tokens,
                first_refused_at: previous.map_or(now, |head| head.first_refused_at),
                last_refused_at: now,
            },
        };
        self.blocked_head = Some(head);
        if head.forbids_bypass(now) {
            self.turn_count = 0;
        } else if head.allows_bypass(now) {
            self.max_turn_tokens =
                Some(max_bypass_tokens.min(self.max_turn_tokens.unwrap_or(u64::MAX)));
            self.turn_count = self.turn_count.max(1);
        }
    }

    /// Passes the turns of `tenant` to the others, for `duration` and at least until the next poll.
    pub fn pause_tenant(&mut self, now: Timestamp, tenant: TenantId, duration: Duration) {
        self.pause_end_times.insert(tenant, now + duration);
        self.decided_at = now + duration;
        self.turn_count = self.turn_count.max(1);
    }

    /// Returns the request that may ask for a plan now. The caller removes it.
    pub fn take_turn(&mut self, now: Timestamp) -> Option<RequestId> {
        if self.poll_timeout()? <= now {
            self.pause_end_times.retain(|_, end| now < *end);
            let has_demand =
                (self.tenants.keys()).any(|tenant| !self.pause_end_times.contains_key(tenant));
            self.backlog_seconds += self.decay_sums(now) * f64::from(has_demand);
            self.turn_count = self.turn_count.max(1);
            self.max_turn_tokens = None;
            (self.idle_virtual_times).retain(|_, time| *time > self.virtual_time);
        }
        self.turn_count = self.turn_count.checked_sub(1)?;
        let Some((queue, key)) = (self.tenants.iter())
            .filter(|(tenant, _)| !self.pause_end_times.contains_key(tenant))
            .filter_map(|(_, queue)| {
                Some((queue, queue.select_fitting_request(self.max_turn_tokens)?))
            })
            .min_by(|first, second| first.0.virtual_time.total_cmp(&second.0.virtual_time))
        else {
            self.turn_count = 0;
            return None;
        };
        if self.max_turn_tokens.is_none() {
            self.virtual_time = self.virtual_time.max(queue.virtual_time);
        }
        Some(key.id)
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.is_empty()).then_some(self.polled_at + POLL_INTERVAL)
    }

    /// Returns the seconds since the last call.
    fn decay_sums(&mut self, now: Timestamp) -> f64 {
        let seconds = (now - std::mem::replace(&mut self.polled_at, now)).as_secs_f64();
        let factor = (-seconds / RATE_WINDOW_SECONDS).exp();
        self.backlog_seconds *= factor;
        self.started_tokens *= factor;
        seconds
    }
}
