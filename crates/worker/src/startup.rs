//! Whether the gateways can use a worker that has just started. They dial it on their own backoff.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// Longer than a gateway's redial interval and one attempt. A gateway that takes longer is at fault.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);

/// Longer than the time between a scheduler's pings.
const OTHER_ROLE_HOLD_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Startup {
    /// When the first scheduler answered a report.
    joined_at: Option<Timestamp>,
    /// The most gateways that a scheduler has counted.
    expected_gateway_count: usize,
    /// A gateway can serve the worker's deployment. If none can, a rollout must not continue.
    pub is_description_loaded: bool,
    /// Until then, the worker's version is taken to lack the other role.
    held_until: Timestamp,
    is_finished: bool,
}

impl Startup {
    pub fn record_gateway_count(&mut self, now: Timestamp, gateway_count: usize) {
        self.joined_at.get_or_insert(now);
        self.expected_gateway_count = self.expected_gateway_count.max(gateway_count);
    }

    /// See [`kvfleet_protocol::Message::AwaitOtherRole`].
    pub fn await_other_role(&mut self, now: Timestamp) {
        self.held_until = now + OTHER_ROLE_HOLD_TIME;
    }

    /// A scheduler that has restarted needs the other workers' reports before it can renew a hold.
    pub fn record_scheduler_connection(&mut self, now: Timestamp) {
        if self.held_until > Timestamp::ZERO {
            self.held_until = now + 2 * OTHER_ROLE_HOLD_TIME;
        }
    }

    /// Returns whether all gateways have connected, now or earlier, or have had the time to, and one of
    /// the `connected_count`, if any, has loaded the description.
    pub fn check_gateways(&mut self, now: Timestamp, connected_count: usize) -> bool {
        self.is_finished |= self.joined_at.is_some_and(|joined_at| {
            (connected_count >= self.expected_gateway_count || now - joined_at >= GATEWAY_TIMEOUT)
                && (connected_count == 0 || self.is_description_loaded)
                && now >= self.held_until
        });
        self.is_finished
    }
}
