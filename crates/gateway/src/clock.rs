//! The wall clock, for the times that clients and stored responses have.

use std::time::{Duration, Instant, UNIX_EPOCH};

fn get_time_since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns whole seconds.
pub(crate) fn get_unix_time() -> u64 {
    get_time_since_epoch().as_secs()
}

pub(crate) fn to_unix_milliseconds(time: Instant) -> u64 {
    let now = Instant::now();
    ((get_time_since_epoch() + (time - now)).saturating_sub(now - time)).as_millis() as u64
}

pub(crate) fn get_time_until(unix_milliseconds: u64) -> Duration {
    Duration::from_millis(unix_milliseconds).saturating_sub(get_time_since_epoch())
}
