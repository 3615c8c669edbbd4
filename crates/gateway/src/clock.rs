//! The wall clock, for the times that clients and stored responses have.

use std::time::{SystemTime, UNIX_EPOCH};

/// Returns whole seconds.
pub(crate) fn get_unix_time() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs()
}
