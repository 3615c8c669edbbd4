//! Bounds the part of an HTTP thread's time in which it prepares the requests of one tenant. The size
//! of a text only predicts that time: marking and templates can take far longer. Reading its bodies
//! counts against the same budget.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kvfleet_protocol::TenantId;

/// A tenant may take the thread's time divided by this.
const SHARE_DIVISOR: u32 = 8;
/// An idle tenant saves its share of at most this time.
const BURST_WINDOW: Duration = Duration::from_millis(32);
/// Reading goes on beyond the budget while the thread has time, which counts for at most this long.
const MAX_DEFICIT_TIME: Duration = Duration::from_secs(1);

thread_local! {
    /// When each tenant is within its share again. API keys bound the number of entries.
    static AVAILABLE_AT: RefCell<BTreeMap<TenantId, Instant>> = RefCell::default();
}

pub(crate) fn has_inline_budget(now: Instant, tenant: TenantId) -> bool {
    AVAILABLE_AT.with_borrow(|times| times.get(&tenant).is_none_or(|&at| at <= now))
}

/// Returns whether `tenant` is within its budget while another one is not.
pub(crate) fn is_light_tenant(now: Instant, tenant: TenantId) -> bool {
    has_inline_budget(now, tenant)
        && AVAILABLE_AT.with_borrow(|times| times.values().any(|&at| at > now))
}

pub(crate) fn record_inline_step(started_at: Instant, tenant: TenantId, duration: Duration) {
    let earliest = started_at - BURST_WINDOW;
    AVAILABLE_AT.with_borrow_mut(|times| {
        let available_at = times.entry(tenant).or_insert(earliest);
        *available_at = (*available_at).clamp(earliest, started_at + MAX_DEFICIT_TIME)
            + duration * SHARE_DIVISOR;
    });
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
