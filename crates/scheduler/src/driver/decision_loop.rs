//! The loop on the thread that owns the state machine.

use std::time::Duration;

use kvfleet_protocol::{Clock, NetworkCommand, NetworkEvent, PoolAnswer, PoolQuery, Timestamp};
use kvfleet_transport::Endpoint;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::log_writer::LogWriter;
use super::metrics::DecisionMetrics;
use super::relay::{EventBatch, Relay};
use crate::Scheduler;
use crate::status::Overview;

/// The time that one iteration gives to gateways. Reports can wait for a burst of plan requests.
const GATEWAY_SLICE: Duration = Duration::from_millis(3);
/// The same while reports lag, without which every worker would be suspended. Replies also leave
/// at this interval, so that several wake the gateways' thread once.
const SHORT_GATEWAY_SLICE: Duration = Duration::from_micros(150);
/// The time that one iteration gives to reports, and again to timeouts.
const BACKGROUND_SLICE: Duration = Duration::from_micros(150);
/// While reports wait this long, their senders' silence is this process's fault.
const BACKLOGGED_REPORT_WAIT: Duration = Duration::from_millis(50);
/// Reports lag from this wait on. Bookings keep the load view accurate until then.
const MAX_REPORT_WAIT: Duration = Duration::from_millis(100);
const OVERVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// An admin request, which runs between decisions.
pub(super) type Inspection = Box<dyn FnOnce(&mut Scheduler, Timestamp) + Send>;

pub(super) struct DecisionLoop {
    clock: Clock,
    scheduler: Scheduler,
    gateways: Endpoint,
    workers: Relay,
    pool_queries: mpsc::Receiver<(PoolQuery, oneshot::Sender<PoolAnswer>)>,
    inspections: mpsc::Receiver<Inspection>,
    overview: watch::Sender<Overview>,
    next_overview_at: Timestamp,
    /// The wait of the last batch of workers' events, or zero if none is queued.
    report_wait: Duration,
    metrics: DecisionMetrics,
    log_writer: Option<LogWriter>,
}

impl DecisionLoop {
    pub fn new(
        clock: Clock,
        scheduler: Scheduler,
        gateways: Endpoint,
        workers: Relay,
        metrics: DecisionMetrics,
        inspections: mpsc::Receiver<Inspection>,
        overview: watch::Sender<Overview>,
    ) -> Self {
        Self {
            clock,
            scheduler,
            pool_queries: gateways.accept_pool_queries(),
            gateways,
            workers,
            inspections,
            overview,
            next_overview_at: Timestamp::ZERO,
            report_wait: Duration::ZERO,
            metrics,
            log_writer: None,
        }
    }

    pub fn with_log_writer(self, log_writer: Option<LogWriter>) -> Self {
        Self { log_writer, ..self }
    }

    pub async fn run(mut self, shutdown: CancellationToken) -> Endpoint {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut cancellation = std::pin::pin!(shutdown.cancelled());
        loop {
            let has_requests = self.serve_gateways();
            let started_at = self.clock.now();
            let has_events = self.handle_queued_worker_events();
            self.send_outputs();
            if !has_events {
                self.report_wait = Duration::ZERO;
            }
            self.scheduler
                .set_input_backlogged(self.report_wait > BACKLOGGED_REPORT_WAIT);
            let timeout = self.handle_timeouts();
            self.workers.send_batch();
            self.metrics
                .record_background_duration(self.clock.now() - started_at);
            let is_busy = timeout.is_none() || has_events || has_requests;
            if let Some(deadline) = timeout.map(|at| self.clock.to_instant(at).into())
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = &mut cancellation => return self.gateways,
                Some(inspect) = self.inspections.recv() => inspect(&mut self.scheduler, self.clock.now()),
                Some((query, answer)) = self.pool_queries.recv() => {
                    let _ = answer.send(self.scheduler.handle_pool_query(&query));
                }
                () = async {}, if is_busy => tokio::task::consume_budget().await,
                event = self.gateways.receive(), if !is_busy => {
                    self.handle_gateway_event(event);
                }
                Some(events) = self.workers.events.recv(), if !is_busy => self.handle_worker_events(events),
                () = &mut timer => {}
            }
        }
    }

    /// Returns whether plan requests may still be waiting.
    fn serve_gateways(&mut self) -> bool {
        let slice_end = self.clock.now() + GATEWAY_SLICE;
        loop {
            self.receive_gateway_events();
            let has_requests = self.answer_requests();
            self.send_outputs();
            if !has_requests || self.report_wait > MAX_REPORT_WAIT || self.clock.now() >= slice_end
            {
                return has_requests;
            }
        }
    }

    /// Reads ahead of the decisions, so that a backlog forms in the state machine, which measures it.
    fn receive_gateway_events(&mut self) {
        let slice_end = self.clock.now() + GATEWAY_SLICE;
        while let Some(event) = self.gateways.try_receive()
            && self.handle_gateway_event(event) < slice_end
        {}
    }

    /// Returns the time at which the handling of `event` started.
    fn handle_gateway_event(&mut self, event: NetworkEvent) -> Timestamp {
        if let NetworkEvent::Connected { peer, .. } = &event {
            // A worker that had this address is gone.
            let commands = &mut self.workers.next_batch.commands;
            commands.push(NetworkCommand::Reset(peer.id));
        }
        let now = self.clock.now();
        self.scheduler.handle_network_events(now, &mut [event]);
        now
    }

    /// Returns whether plan requests may still be waiting.
    fn answer_requests(&mut self) -> bool {
        let mut now = self.clock.now();
        let slice_end = now + SHORT_GATEWAY_SLICE;
        while let Some((disposition, refusal)) = self.scheduler.answer_next_request(now) {
            let started_at = std::mem::replace(&mut now, self.clock.now());
            (self.metrics).record_answer(disposition, refusal, now - started_at);
            if now >= slice_end {
                return true;
            }
        }
        false
    }

    /// Returns whether events may still be waiting.
    fn handle_queued_worker_events(&mut self) -> bool {
        let slice_end = self.clock.now() + BACKGROUND_SLICE;
        while let Ok(events) = self.workers.events.try_recv() {
            self.handle_worker_events(events);
            if self.clock.now() >= slice_end {
                return true;
            }
        }
        false
    }

    fn handle_worker_events(&mut self, (received_at, mut events): EventBatch) {
        // An address can pass between a gateway and a worker, whose events have separate queues.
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
        self.report_wait = now - self.clock.to_timestamp(received_at);
        self.metrics.record_report_wait(self.report_wait);
        self.scheduler.handle_network_events(now, &mut events);
        let batch = &mut self.workers.next_batch;
        self.scheduler.take_live_events(&mut batch.live_events);
        batch.handled_events.push(events);
    }

    /// Returns the next timeout, or `None` if one is still due.
    fn handle_timeouts(&mut self) -> Option<Timestamp> {
        let mut now = self.clock.now();
        if now >= self.next_overview_at {
            self.next_overview_at = now + OVERVIEW_INTERVAL;
            self.overview.send_replace(self.scheduler.get_overview());
            (self.scheduler.get_deletions_mut())
                .set_scheduler_count(self.gateways.count_schedulers());
        }
        let slice_end = now + BACKGROUND_SLICE;
        while now < slice_end {
            let timeout = self.scheduler.poll_timeout().unwrap_or(Timestamp::MAX);
            if timeout > now {
                return Some(timeout.min(self.next_overview_at));
            }
            self.scheduler.handle_timeout(now);
            self.send_outputs();
            now = self.clock.now();
        }
        None
    }

    fn send_outputs(&mut self) {
        if let Some(writer) = &self.log_writer
            && let Some(write) = self.scheduler.get_deletions_mut().poll_write()
        {
            _ = writer.send(write);
        }
        let orders = std::iter::from_fn(|| self.scheduler.poll_order());
        self.workers.next_batch.orders.extend(orders);
        while let Some(command) = self.scheduler.poll_output() {
            match command {
                NetworkCommand::Send(peer, _) | NetworkCommand::Reset(peer)
                    if self.gateways.is_connected(peer) =>
                {
                    self.gateways.execute(command);
                }
                _ => self.workers.next_batch.commands.push(command),
            }
        }
    }
}
