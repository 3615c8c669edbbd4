//! The policies that `--policy` selects.

mod baseline;
mod kvfleet;

pub(super) use baseline::{CacheAwarePolicy, LeastLoadedPolicy};
pub(super) use kvfleet::KvfleetPolicy;
