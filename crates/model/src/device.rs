//! Emulated links and SSDs, for the drivers of worker processes and of the simulator.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// The transmission time that an idle link's token bucket holds.
const LINK_BURST: Duration = Duration::from_millis(5);

/// One direction of a link or of an SSD. It serves transfers in FIFO order and drops none.
///
/// Each method takes a transfer's `duration` at the device's rate, and returns when it ends.
#[derive(Clone, Copy, Debug, Default)]
pub struct FifoDevice {
    busy_until: Timestamp,
}

impl FifoDevice {
    #[inline]
    pub fn queue_ssd_access(&mut self, now: Timestamp, duration: Duration) -> Timestamp {
        self.queue_transfer(now, duration)
    }

    #[inline]
    pub fn queue_egress(&mut self, now: Timestamp, duration: Duration) -> Timestamp {
        self.queue_transfer(now - LINK_BURST, duration).max(now)
    }

    /// The transfer's last byte arrives at `now`, and its first did `sender_duration` earlier.
    #[inline]
    pub fn queue_ingress(
        &mut self,
        now: Timestamp,
        duration: Duration,
        sender_duration: Duration,
    ) -> Timestamp {
        (self.queue_transfer(now - sender_duration.max(LINK_BURST), duration)).max(now)
    }

    pub fn get_busy_until(&self) -> Timestamp {
        self.busy_until
    }

    /// Returns how long a further transfer may take to end by `deadline`.
    pub fn get_spare_time(&self, now: Timestamp, deadline: Timestamp) -> Duration {
        deadline - self.busy_until.max(now)
    }

    #[inline]
    fn queue_transfer(&mut self, earliest_start: Timestamp, duration: Duration) -> Timestamp {
        self.busy_until = self.busy_until.max(earliest_start) + duration;
        self.busy_until
    }
}
