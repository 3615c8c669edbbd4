//! Finds the workers that have stopped reporting. See `journal/relative-suspicion.md`.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::SchedulerConfig;
use kvfleet_protocol::Timestamp;

use crate::WorkerIndex;
use crate::workers::WorkerMap;

/// A longer gap between two ticks means that this process did not run. Reports may be waiting in
/// its sockets, so the excess does not count as any worker's silence.
const MAX_TICK_GAP: Duration = Duration::from_millis(50);
/// While this process or its network is the likelier cause of a silence, that silence counts this
/// many times slower.
const SELF_SUSPICION_DIVISOR: u32 = 8;
/// A worker is overdue after this share of `scheduler.worker_timeout`. A scheduler asks for a report
/// at least each half of it.
const OVERDUE_TIMEOUT_SHARE: f64 = 0.6;

/// The lengths of silence that a worker passes in turn.
#[derive(Clone, Copy)]
pub(super) enum SilenceLimit {
    Overdue,
    Suspension,
    Removal,
}

pub(super) struct SilenceMonitor {
    /// Advances only while this process would have noticed a report.
    time: Timestamp,
    last_seen_at: WorkerMap<Timestamp>,
    /// For each [`SilenceLimit`], its length and the reports that will exceed it next, oldest first.
    /// An entry is ignored if its worker has reported since.
    queues: [(Duration, VecDeque<(Timestamp, WorkerIndex)>); 3],
    pub is_input_backlogged: bool,
    /// Suspending most workers at once would only refuse requests and start repairs.
    pub is_majority_overdue: bool,
}

impl SilenceMonitor {
    pub fn new(config: &SchedulerConfig) -> Self {
        let overdue_timeout = config.worker_timeout.mul_f64(OVERDUE_TIMEOUT_SHARE);
        let timeouts = [
            overdue_timeout,
            config.worker_timeout,
            config.worker_removal_timeout,
        ];
        Self {
            time: Timestamp::ZERO,
            last_seen_at: WorkerMap::default(),
            queues: timeouts.map(|timeout| (timeout, VecDeque::new())),
            is_input_backlogged: false,
            is_majority_overdue: false,
        }
    }

    pub fn record_message(&mut self, worker: WorkerIndex) {
        if self.last_seen_at.insert(worker, self.time) != Some(self.time) {
            self.queues[0].1.push_back((self.time, worker));
        }
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        self.last_seen_at.remove(worker);
    }

    pub fn advance_time(&mut self, tick_gap: Duration) {
        let divisor = match self.is_input_backlogged || self.is_majority_overdue {
            true => SELF_SUSPICION_DIVISOR,
            false => 1,
        };
        self.time += tick_gap.min(MAX_TICK_GAP) / divisor;
        while self.poll_exceeded(SilenceLimit::Overdue).is_some() {}
    }

    /// Returns each worker once when its silence exceeds `limit`. Poll the shorter limits first.
    pub fn poll_exceeded(&mut self, limit: SilenceLimit) -> Option<WorkerIndex> {
        let (timeout, queue) = &mut self.queues[limit as usize];
        let (seen_at, worker) =
            std::iter::from_fn(|| queue.pop_front_if(|entry| self.time - entry.0 > *timeout))
                .find(|(seen_at, worker)| self.last_seen_at.get(*worker) == Some(seen_at))?;
        if let Some((_, next_queue)) = self.queues.get_mut(limit as usize + 1) {
            next_queue.push_back((seen_at, worker));
        }
        Some(worker)
    }

    /// Returns the workers that are overdue, but not due for suspension yet.
    pub fn iter_overdue(&self) -> impl Iterator<Item = WorkerIndex> {
        (self.queues[SilenceLimit::Suspension as usize].1.iter())
            .filter(|(seen_at, worker)| self.last_seen_at.get(*worker) == Some(seen_at))
            .map(|entry| entry.1)
    }
}
