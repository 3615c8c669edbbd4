//! Whether a worker takes work: its drain before an exit, and the health of its engine.

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::Timestamp;

use crate::engine::EngineLoad;

/// The shortest drain. Plans that were made before the schedulers knew of it still name this
/// worker as a source.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(100);
/// After a drain has returned its requests, other workers get this long to finish their fetches.
const FINAL_FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// After that, the disks get this long for their last writes and the revision that follows them.
const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The end of that time, which the other drives get once the stalled ones are lost.
const FINAL_REVISION_TIME: Duration = Duration::from_millis(750);
/// Longer than the time between a scheduler's pings.
const DRAIN_DEFERRAL_TIME: Duration = Duration::from_secs(2);
/// Bounds the sum of those deferrals.
const MAX_DRAIN_DEFERRAL: Duration = Duration::from_secs(3600);
/// Work may take this many times its expected time, plus `worker.engine_timeout`, before the
/// engine counts as hung.
const ENGINE_SLOWDOWN_LIMIT: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum DrainState {
    Serving,
    /// It ends its requests as in a drain, but does not exit.
    Decommissioning {
        started_at: Timestamp,
    },
    Draining {
        started_at: Timestamp,
    },
    Drained,
}

/// A value that changes when an engine makes progress.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EngineProgress {
    Load(EngineLoad),
    ResponseCount(u64),
}

pub(crate) struct Lifecycle {
    drain_timeout: Duration,
    engine_timeout: Duration,
    drain: DrainState,
    /// As of a scheduler's last ping. Zero for a worker without requests.
    min_drain_timeout: Duration,
    /// No drain starts before this time.
    drain_deferred_until: Timestamp,
    /// Present while a drain is deferred.
    exit_requested_at: Option<Timestamp>,
    /// Set once a drain waits only for the disks.
    final_write_deadline: Option<Timestamp>,
    is_engine_available: bool,
    engine_progress: EngineProgress,
    /// When the engine last showed progress or had no work.
    engine_progress_at: Timestamp,
}

impl Lifecycle {
    pub fn new(now: Timestamp, config: &Config) -> Self {
        Self {
            drain_timeout: config.worker.drain_timeout,
            engine_timeout: config.worker.engine_timeout,
            drain: DrainState::Serving,
            min_drain_timeout: Duration::ZERO,
            drain_deferred_until: Timestamp::ZERO,
            exit_requested_at: None,
            final_write_deadline: None,
            is_engine_available: true,
            engine_progress: EngineProgress::Load(EngineLoad::default()),
            engine_progress_at: now,
        }
    }

    pub fn is_accepting(&self) -> bool {
        self.drain == DrainState::Serving && self.is_engine_available
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.drain, DrainState::Draining { .. })
    }

    /// Returns false during a drain, in which the engine may be stopped on purpose.
    pub fn has_engine_failed(&self) -> bool {
        self.drain == DrainState::Serving && !self.is_engine_available
    }

    /// See [`kvfleet_protocol::Message::DeferDrain`].
    pub fn defer_drain(&mut self, now: Timestamp) {
        self.drain_deferred_until = now + DRAIN_DEFERRAL_TIME;
    }

    pub fn is_drain_deferred(&self) -> bool {
        self.exit_requested_at.is_some()
    }

    /// Returns false if a drain has started before, or is deferred. Repeat the call for a deferred one.
    pub fn start_drain(&mut self, now: Timestamp) -> bool {
        let requested_at = self.exit_requested_at.take().unwrap_or(now);
        if self.is_accepting()
            && now < (self.drain_deferred_until).min(requested_at + MAX_DRAIN_DEFERRAL)
        {
            self.exit_requested_at = Some(requested_at);
            return false;
        }
        let is_first = matches!(
            self.drain,
            DrainState::Serving | DrainState::Decommissioning { .. }
        );
        if is_first {
            self.drain = DrainState::Draining { started_at: now };
        }
        is_first
    }

    pub fn start_decommission(&mut self, now: Timestamp) {
        if self.drain == DrainState::Serving {
            self.drain = DrainState::Decommissioning { started_at: now };
        }
    }

    /// A drain keeps the longest `timeout`, because a restarted scheduler knows of no rollout yet.
    pub fn set_min_drain_timeout(&mut self, timeout: Duration, has_requests: bool) {
        self.min_drain_timeout = match (has_requests, self.drain) {
            (false, _) => Duration::ZERO,
            (true, DrainState::Serving) => timeout,
            (true, _) => timeout.max(self.min_drain_timeout),
        };
    }

    fn get_drain_timeout(&self) -> Duration {
        self.drain_timeout.max(self.min_drain_timeout)
    }

    /// Returns whether the remaining requests must move to other workers.
    pub fn is_request_return_due(&self, now: Timestamp) -> bool {
        matches!(self.drain, DrainState::Draining { started_at } | DrainState::Decommissioning { started_at } if now >= started_at + self.get_drain_timeout())
    }

    /// Returns whether the drain waits only for the disks.
    pub fn is_write_abort_due(&self) -> bool {
        self.is_draining() && self.final_write_deadline.is_some()
    }

    /// Returns whether the drain must stop waiting for the drives that are still busy.
    pub fn is_drive_loss_due(&self, now: Timestamp) -> bool {
        self.is_draining()
            && (self.final_write_deadline)
                .is_some_and(|deadline| now + FINAL_REVISION_TIME >= deadline)
    }

    /// Returns true once, when the process may exit. `is_idle` says that nothing would be lost, and
    /// `is_disk_idle` that no write, erasure or revision would.
    pub fn check_drain(
        &mut self,
        now: Timestamp,
        is_idle: impl FnOnce() -> bool,
        is_disk_idle: impl FnOnce() -> bool,
    ) -> bool {
        let DrainState::Draining { started_at } = self.drain else {
            return false;
        };
        if now >= started_at + self.get_drain_timeout() + FINAL_FETCH_TIMEOUT {
            (self.final_write_deadline).get_or_insert(now + FINAL_WRITE_TIMEOUT);
        }
        let is_drained = match self.final_write_deadline {
            Some(deadline) => is_disk_idle() || now >= deadline,
            None => now >= started_at + MIN_DRAIN_TIME && is_idle(),
        };
        if is_drained {
            self.drain = DrainState::Drained;
        }
        is_drained
    }

    /// Returns whether that is a change.
    pub fn set_engine_available(&mut self, is_available: bool) -> bool {
        std::mem::replace(&mut self.is_engine_available, is_available) != is_available
    }

    #[inline]
    pub fn record_engine_progress(&mut self, now: Timestamp) {
        self.engine_progress_at = now;
    }

    /// Returns whether the engine is hung. `estimate_silence` returns how long its work should take
    /// to show progress, if it has any, and `pause` is the time for which this process has not run.
    pub fn check_engine_hang(
        &mut self,
        now: Timestamp,
        pause: Duration,
        progress: EngineProgress,
        estimate_silence: impl FnOnce() -> Option<Duration>,
    ) -> bool {
        let is_unchanged = std::mem::replace(&mut self.engine_progress, progress) == progress;
        let Some(silence) = is_unchanged.then(estimate_silence).flatten() else {
            self.engine_progress_at = now;
            return false;
        };
        self.engine_progress_at = now.min(self.engine_progress_at + pause);
        now - self.engine_progress_at
            > (self.engine_timeout).saturating_add(silence.saturating_mul(ENGINE_SLOWDOWN_LIMIT))
    }
}
