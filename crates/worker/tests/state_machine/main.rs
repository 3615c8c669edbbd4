//! Tests of the worker state machine on virtual time.

mod acquisition;
mod cluster;
mod decode;
mod deletion;
mod devices;
mod engine;
mod faults;
mod handover;
mod leases;
mod lifecycle;
mod lifetimes;
mod prefill;
mod random_plans;
mod requests;
mod roles;
mod shared_links;
mod value_sizes;

use std::ops::Range;
use std::time::Duration;

/// Asserts that a virtual `duration` is within `expected` milliseconds.
#[track_caller]
fn assert_milliseconds(duration: Duration, expected: Range<u128>) {
    assert!(
        expected.contains(&duration.as_millis()),
        "{duration:?} is not within {expected:?} ms"
    );
}
