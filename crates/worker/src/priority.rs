//! The service order of compute, link and SSD queues.

use std::time::Duration;

use kvfleet_protocol::Timestamp;

/// Lower values are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    pub is_background: bool,
    pub due_at: Timestamp,
}

impl Priority {
    pub const HIGHEST: Self = Self {
        is_background: false,
        due_at: Timestamp::ZERO,
    };

    /// `None` is background priority, in FIFO order.
    pub fn new(now: Timestamp, due_after: Option<Duration>) -> Self {
        Self {
            is_background: due_after.is_none(),
            due_at: now + due_after.unwrap_or_default(),
        }
    }

    pub fn get_due_after(self, now: Timestamp) -> Option<Duration> {
        (!self.is_background).then(|| self.due_at - now)
    }
}
