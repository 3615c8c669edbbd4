//! Shares an HTTP thread among the tenants whose bodies it reads. The runtime polls tasks in turn, so
//! a tenant's part of the thread would otherwise grow with the number of its uploads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::TenantId;
use tokio::sync::Mutex;
use tokio::task::yield_now;

use super::completion::{has_inline_budget, record_inline_step};

/// How long an upload proceeds before it queues again. A typical body needs one turn.
const TURN_TIME: Duration = Duration::from_millis(2);
/// Estimates the time of the socket and of TLS, which is spent outside a request's future.
const RECEIVED_BYTES_PER_NANOSECOND: u64 = 2;

thread_local! {
    /// The lock at which each tenant's uploads queue. API keys bound the number of entries.
    static QUEUES: RefCell<BTreeMap<TenantId, Arc<Mutex<()>>>> = RefCell::default();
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
        let queue = QUEUES.with_borrow_mut(|queues| queues.entry(self.tenant).or_default().clone());
        let _guard = queue.lock().await;
        // hyper may have woken this task, which ends the first yield at once.
        yield_now().await;
        yield_now().await;
        let wait = now.elapsed();
        self.turn_ends_at = now + wait + TURN_TIME;
        wait
    }
}
