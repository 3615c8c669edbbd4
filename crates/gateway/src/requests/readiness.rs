//! Whether the gateway reaches enough of the fleet to take requests.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// A starting gateway that has reached most workers for this long stops waiting for the rest.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Readiness {
    majority_since: Option<Timestamp>,
    has_started: bool,
    has_reached_fleet: bool,
    is_ready: bool,
}

impl Readiness {
    /// `active_count` is the number of workers of a ready scheduler, if there is one.
    pub fn update(&mut self, now: Timestamp, connected_count: usize, active_count: Option<u32>) {
        let reaches_share = |percent| {
            active_count.is_some_and(|count| connected_count * 100 > count as usize * percent)
        };
        let has_majority = reaches_share(50);
        self.majority_since = has_majority.then(|| self.majority_since.unwrap_or(now));
        self.has_reached_fleet |= active_count
            .is_some_and(|count| connected_count >= count.max(1) as usize)
            || (self.majority_since).is_some_and(|since| now - since >= STARTUP_TIMEOUT);
        self.has_started |= reaches_share(90) || self.has_reached_fleet;
        self.is_ready = self.has_started && has_majority;
    }

    /// Returns whether the gateway has been connected to every worker, or has stopped waiting for that.
    pub fn has_reached_fleet(&self) -> bool {
        self.has_reached_fleet
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }
}
