//! The wall clock, for the times that clients and stored responses have.

use std::time::{Duration, Instant, UNIX_EPOCH};

fn get_time_since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns whole seconds.
pub(crate) fn get_unix_time() -> u64 {
    get_time_since_epoch().as_secs()
}

/// A past `time` counts as now.
pub(crate) fn to_unix_milliseconds(time: Instant) -> u64 {
    (get_time_since_epoch() + (time - Instant::now())).as_millis() as u64
}

pub(crate) fn get_time_until(unix_milliseconds: u64) -> Duration {
    Duration::from_millis(unix_milliseconds).saturating_sub(get_time_since_epoch())
}
