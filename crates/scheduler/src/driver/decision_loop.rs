//! The loop on the thread that owns the state machine.

use std::time::Duration;

use kvfleet_protocol::{Clock, NetworkCommand, NetworkEvent, Role, Timestamp};
use kvfleet_transport::{Endpoint, PendingPoolQuery};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use super::inspector::Inspection;
use super::log_writer::{LogWriter, close_log};
use super::metrics::DecisionMetrics;
use super::planner_thread::PlannerThread;
use super::relay::{EVENT_BATCH_SIZE, EventBatch, Relay};
use crate::Scheduler;
use crate::planner::PlannerTask;
use crate::state_machine::{Disposition, RequestClass};
use crate::status::Overview;

/// One iteration gives the planner at most this many new requests...
const DECISIONS_PER_BATCH: usize = 8;
/// ...and this many resumptions. Each takes a wide search, which later new requests wait for.
const RESUMPTIONS_PER_BATCH: usize = 2;
/// Their share of a saturated planner.
const RESUMPTIONS_PER_FULL_BATCH: usize = 1;
/// The workers' events of one iteration while they are overdue. The relay's batches often have one
/// event, so a count of batches would let a standing queue form.
const OVERDUE_EVENTS_PER_BATCH: usize = 4 * EVENT_BATCH_SIZE;
/// Keeps the planner busy for about a millisecond. Further requests wait in the state machine's
/// queue, which measures their wait.
const MAX_SUBMITTED_BATCHES: usize = 8;
/// An idle planner executes this many tasks in less time than it takes to wake its thread.
const MAX_INLINE_TASKS: usize = 4;
/// Far more than one iteration decides, so that no backlog forms in the gateways' sockets.
const GATEWAY_EVENTS_PER_BATCH: usize = 1024;
/// The time that one iteration gives to timeouts.
const TIMEOUT_SLICE: Duration = Duration::from_micros(150);
/// While reports wait this long, their senders' silence is this process's fault.
const BACKLOGGED_REPORT_WAIT: Duration = Duration::from_millis(50);
/// Reports yield to new requests for at most this long. Bookings keep the load view accurate meanwhile.
const MAX_REPORT_WAIT: Duration = Duration::from_millis(75);
const OVERVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A stop waits this long for a majority's answers.
const FINAL_ROUND_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct DecisionLoop {
    pub clock: Clock,
    pub scheduler: Scheduler,
    pub planner: PlannerThread,
    /// Also has the other schedulers. Restarted workers hide their disks until two rounds of the deletion
    /// log have passed, so those must not wait behind the workers' own messages.
    pub gateways: Endpoint,
    pub workers: Relay,
    pub inspections: mpsc::Receiver<Inspection>,
    pub overview: watch::Sender<Overview>,
    pub metrics: DecisionMetrics,
    pub log_writer: Option<LogWriter>,
    pub state: LoopState,
}

#[derive(Default)]
pub(super) struct LoopState {
    next_overview_at: Timestamp,
    /// The batches that the planner's thread has not returned.
    submitted_count: usize,
    /// The workers' events that arrived before this time have been handled.
    reports_read_until: Timestamp,
    worker_commands: Vec<NetworkCommand>,
}

impl DecisionLoop {
    pub async fn run(mut self, shutdown: CancellationToken) {
        let mut pool_queries = self.gateways.accept_pool_queries();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut cancellation = std::pin::pin!(shutdown.cancelled());
        let mut final_round = None;
        while final_round.is_none_or(|(round, deadline)| {
            self.clock.now() < deadline && self.scheduler.get_deletions().is_round_pending(round)
        }) {
            let is_busy = self.has_planner_capacity() && self.start_inputs();
            let timeout = self.start_timeouts();
            self.submit_work();
            if let Some(deadline) = timeout.map(|at| self.clock.to_instant(at).into())
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            let has_capacity = self.has_planner_capacity();
            tokio::select! {
                biased;
                () = &mut cancellation, if final_round.is_none() => {
                    let now = self.clock.now();
                    let round = self.scheduler.get_deletions_mut().start_final_round(now);
                    final_round = Some((round, now + FINAL_ROUND_TIMEOUT));
                }
                Some(inspect) = self.inspections.recv() => inspect(&mut self.scheduler, self.clock.now()),
                tasks = self.planner.completions.recv() => {
                    self.state.submitted_count -= 1;
                    self.complete_tasks(tasks.expect("the planner's thread panicked"));
                }
                Some(query) = pool_queries.recv() => match query {
                    PendingPoolQuery::Blocks(tenant, query, answer) => _ = answer.send(self.scheduler.handle_pool_query(tenant, &query)),
                    PendingPoolQuery::Scope(scope, workers, answer) => _ = answer.send(self.scheduler.answer_scope_query(self.clock.now(), scope, workers)),
                },
                () = async {}, if is_busy || timeout.is_none() => tokio::task::consume_budget().await,
                event = self.gateways.receive(), if has_capacity => self.handle_gateway_event(event),
                Some(events) = self.workers.events.recv(), if self.has_capacity_for_reports() => self.handle_worker_events(events),
                () = &mut timer => {}
            }
            while let Ok(tasks) = self.planner.completions.try_recv() {
                self.state.submitted_count -= 1;
                self.complete_tasks(tasks);
            }
        }
        // Gateways change to the next scheduler without waiting for the disk.
        drop(self.gateways);
        if let Some(writer) = self.log_writer {
            close_log(
                writer,
                &mut self.scheduler,
                &mut self.inspections,
                self.clock,
            )
            .await;
        }
    }

    fn has_planner_capacity(&self) -> bool {
        self.state.submitted_count < MAX_SUBMITTED_BATCHES
    }

    fn has_capacity_for_reports(&self) -> bool {
        self.state.submitted_count <= MAX_SUBMITTED_BATCHES / 2
    }

    /// Starts new requests first, then reports, then resumptions. Returns whether an input that the
    /// planner has capacity for may still be waiting.
    fn start_inputs(&mut self) -> bool {
        self.receive_gateway_events();
        let is_batch_full = self.start_requests(RequestClass::New, DECISIONS_PER_BATCH);
        let now = self.clock.now();
        if self.workers.events.is_empty() {
            self.state.reports_read_until = now;
        }
        let report_wait = now - self.state.reports_read_until;
        (self.scheduler).set_input_backlogged(report_wait > BACKLOGGED_REPORT_WAIT);
        let are_reports_overdue = report_wait > MAX_REPORT_WAIT;
        let has_spare_capacity = !is_batch_full && self.has_capacity_for_reports();
        if are_reports_overdue {
            self.receive_worker_events(OVERDUE_EVENTS_PER_BATCH);
        } else if has_spare_capacity {
            self.receive_worker_events(EVENT_BATCH_SIZE);
        }
        if is_batch_full || are_reports_overdue {
            self.start_requests(RequestClass::Resumption, RESUMPTIONS_PER_FULL_BATCH);
            return true;
        }
        has_spare_capacity && self.start_requests(RequestClass::Resumption, RESUMPTIONS_PER_BATCH)
    }

    /// Returns whether the planner got `max_count` requests. Refused and expired ones do not count.
    fn start_requests(&mut self, class: RequestClass, max_count: usize) -> bool {
        let start_request = || self.scheduler.start_next_request(self.clock.now(), class);
        let decision_count = std::iter::from_fn(start_request)
            .inspect(|&disposition| self.metrics.record_disposition(disposition))
            .filter(|&disposition| disposition == Disposition::Decide)
            .take(max_count)
            .count();
        decision_count == max_count
    }

    /// Handles whole batches until they have had `event_count` events, or none is left.
    fn receive_worker_events(&mut self, mut event_count: usize) {
        while event_count > 0
            && let Ok(batch) = self.workers.events.try_recv()
        {
            event_count = event_count.saturating_sub(batch.1.len());
            self.handle_worker_events(batch);
        }
    }

    fn submit_work(&mut self) {
        let (mut tasks, live_events) = self.scheduler.take_work();
        if self.state.submitted_count == 0 && tasks.len() <= MAX_INLINE_TASKS {
            (self.scheduler.get_planner().lock()).execute_tasks(
                &mut tasks,
                self.scheduler.get_index(),
                &|| self.clock.now(),
            );
            self.complete_tasks(tasks);
        } else if !tasks.is_empty() {
            self.state.submitted_count += 1;
            _ = self.planner.submissions.send(tasks);
        }
        self.send_outputs();
        let commands = std::mem::take(&mut self.state.worker_commands);
        if !commands.is_empty() || !live_events.is_empty() {
            _ = self.workers.outputs.send((commands, live_events));
        }
    }

    fn complete_tasks(&mut self, tasks: Vec<PlannerTask>) {
        self.metrics.record_decisions(&tasks);
        self.scheduler.complete_tasks(self.clock.now(), tasks);
        self.send_outputs();
    }

    fn receive_gateway_events(&mut self) {
        for _ in 0..GATEWAY_EVENTS_PER_BATCH {
            match self.gateways.try_receive() {
                Some(event) => self.handle_gateway_event(event),
                None => return,
            }
        }
    }

    fn handle_gateway_event(&mut self, event: NetworkEvent) {
        if let NetworkEvent::Connected { peer, .. } = &event {
            // A worker that had this address is gone.
            (self.state.worker_commands).push(NetworkCommand::Reset(peer.id));
            // Its disconnection will be dropped, and only a gateway replaces it as a follower of the log.
            if peer.role == Role::Scheduler {
                let disconnection = NetworkEvent::Disconnected(peer.id);
                self.scheduler.start_event(self.clock.now(), disconnection);
            }
        }
        self.scheduler.start_event(self.clock.now(), event);
    }

    fn handle_worker_events(&mut self, (received_at, mut events): EventBatch) {
        // An address can pass between a worker and another node, whose events have separate queues.
        // The state machine must see one connection at a time, and the newer one wins.
        events.retain(|event| match event {
            NetworkEvent::Connected { peer, .. } if self.gateways.is_connected(peer.id) => {
                self.gateways.execute(NetworkCommand::Reset(peer.id));
                self.receive_gateway_events();
                true
            }
            NetworkEvent::Disconnected(peer) => !self.gateways.is_connected(*peer),
            _ => true,
        });
        let now = self.clock.now();
        self.state.reports_read_until = self.clock.to_timestamp(received_at);
        self.scheduler.prefetch_reports(&events);
        for event in events {
            self.scheduler.start_event(now, event);
            (self.metrics).record_report_wait(now - self.state.reports_read_until);
        }
    }

    /// Returns the next timeout, or `None` if one is still due.
    fn start_timeouts(&mut self) -> Option<Timestamp> {
        let mut now = self.clock.now();
        if now >= self.state.next_overview_at {
            self.state.next_overview_at = now + OVERVIEW_INTERVAL;
            self.overview.send_replace(self.scheduler.get_overview());
            (self.scheduler).set_listed_count(self.gateways.count_schedulers());
            let deletions = self.scheduler.get_deletions_mut();
            (self.gateways).set_cluster_id(deletions.get_log_view().cluster);
            deletions.set_scheduler_count(self.gateways.count_schedulers());
            deletions.set_address_count(self.gateways.count_scheduler_addresses());
        }
        let slice_end = now + TIMEOUT_SLICE;
        while now < slice_end {
            let timeout = self.scheduler.poll_timeout().unwrap_or(Timestamp::MAX);
            if timeout > now {
                return Some(timeout.min(self.state.next_overview_at));
            }
            self.scheduler.start_timeout(now);
            let started_at = std::mem::replace(&mut now, self.clock.now());
            self.metrics.record_background_duration(now - started_at);
        }
        None
    }

    fn send_outputs(&mut self) {
        if let Some(writer) = &self.log_writer
            && let Some(write) = self.scheduler.get_deletions_mut().poll_write()
        {
            _ = writer.send(write);
        }
        while let Some(command) = self.scheduler.poll_output() {
            match command {
                NetworkCommand::Send(peer, _) | NetworkCommand::Reset(peer)
                    if self.gateways.is_connected(peer) =>
                {
                    self.gateways.execute(command);
                }
                _ => self.state.worker_commands.push(command),
            }
        }
    }
}

#[cfg(test)]
mod tests;
