//! Shares an HTTP thread among tenants. Reading a tenant's bodies and preparing its requests count
//! against one budget of measured time, since marking and templates can take far longer than the size
//! of a text predicts. The runtime polls tasks in turn, so a tenant's part of the thread would otherwise
//! grow with the number of its uploads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::TenantId;
use tokio::sync::Mutex;
use tokio::task::yield_now;

/// A tenant may take the thread's time divided by this.
const SHARE_DIVISOR: u32 = 8;
/// An idle tenant saves its share of at most this time.
const BURST_WINDOW: Duration = Duration::from_millis(32);
/// Reading goes on beyond the budget while the thread has time, which counts for at most this long.
const MAX_DEFICIT_TIME: Duration = Duration::from_secs(1);
/// How long an upload proceeds before it queues again. A typical body needs one turn.
const TURN_TIME: Duration = Duration::from_millis(2);
/// Estimates the time of the socket and of TLS, which is spent outside a request's future.
const RECEIVED_BYTES_PER_NANOSECOND: u64 = 2;

struct TenantShare {
    /// When the tenant is within its share again.
    available_at: Instant,
    /// The lock at which its uploads queue until then.
    upload_queue: Arc<Mutex<()>>,
}

thread_local! {
    /// API keys bound the number of entries.
    static SHARES: RefCell<BTreeMap<TenantId, TenantShare>> = RefCell::default();
}

pub(super) fn has_inline_budget(now: Instant, tenant: TenantId) -> bool {
    SHARES.with_borrow(|shares| {
        shares
            .get(&tenant)
            .is_none_or(|share| share.available_at <= now)
    })
}

/// Returns whether `tenant` is within its budget while another one is not.
pub(super) fn is_light_tenant(now: Instant, tenant: TenantId) -> bool {
    has_inline_budget(now, tenant)
        && SHARES.with_borrow(|shares| shares.values().any(|share| share.available_at > now))
}

pub(super) fn record_inline_step(started_at: Instant, tenant: TenantId, duration: Duration) {
    let earliest = started_at - BURST_WINDOW;
    SHARES.with_borrow_mut(|shares| {
        let share = shares.entry(tenant).or_insert_with(|| TenantShare {
            available_at: earliest,
            upload_queue: Arc::default(),
        });
        share.available_at = share
            .available_at
            .clamp(earliest, started_at + MAX_DEFICIT_TIME)
            + duration * SHARE_DIVISOR;
    });
}

/// The state of one upload of one of several tenants.
pub(super) struct ReadShare {
    pub tenant: TenantId,
    turn_ends_at: Instant,
}

impl ReadShare {
    pub fn new(tenant: TenantId) -> Self {
        Self {
            tenant,
            turn_ends_at: Instant::now(),
        }
    }

    /// Call it between two frames, after one of `byte_count`. A tenant beyond its budget starts one
    /// turn each time that all other tasks have run. The thread never idles for it. Returns the wait.
    pub async fn wait_for_turn(&mut self, byte_count: usize) -> Duration {
        let now = Instant::now();
        let receive_time = Duration::from_nanos(byte_count as u64 / RECEIVED_BYTES_PER_NANOSECOND);
        record_inline_step(now, self.tenant, receive_time);
        if now < self.turn_ends_at || has_inline_budget(now, self.tenant) {
            return Duration::ZERO;
        }
        let queue = SHARES.with_borrow(|shares| shares[&self.tenant].upload_queue.clone());
        let _guard = queue.lock().await;
        // hyper may have woken this task, which ends the first yield at once.
        yield_now().await;
        yield_now().await;
        let wait = now.elapsed();
        self.turn_ends_at = now + wait + TURN_TIME;
        wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_slow_steps_gets_an_eighth_of_the_thread_and_limits_no_other() {
        let [heavy, light] = ["heavy", "light"].map(TenantId::from_name);
        let (start, step) = (Instant::now(), Duration::from_millis(10));
        let mut step_count = 0;
        for now in (0..800).map(|index| start + step * index) {
            if has_inline_budget(now, heavy) {
                record_inline_step(now, heavy, step);
                step_count += 1;
            }
            assert!(has_inline_budget(now, light));
            assert!(is_light_tenant(now, light) && !is_light_tenant(now, heavy));
            record_inline_step(now, light, step / 10);
        }
        assert_eq!(step_count, 101);
    }
}
