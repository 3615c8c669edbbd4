//! The loop on the thread that owns the state machine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Clock, Message, NetworkCommand, NetworkEvent, Plan, PoolAnswer, PoolQuery, Timestamp,
};
use kvfleet_transport::Endpoint;
use smallvec::SmallVec;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::metrics::DecisionMetrics;
use crate::Scheduler;
use crate::status::Overview;

/// The time that one iteration gives to gateways. The limit keeps a flood of plan requests from
/// starving the reports, without which every worker would be suspended.
const GATEWAY_SLICE: Duration = Duration::from_micros(200);
/// The time that one iteration gives to reports, and again to timeouts.
const BACKGROUND_SLICE: Duration = Duration::from_micros(100);
/// Reports whose cache misses overlap.
const EVENT_BATCH_SIZE: usize = 16;
/// The input is backlogged if its queue has not been empty for this time.
const MAX_DRAIN_INTERVAL: Duration = Duration::from_millis(50);
/// Sent plans stay referenced here until the gateways' thread has encoded them. They are then
/// freed on the thread that allocated them, which keeps its free lists in its cache.
const RETAINED_PLAN_COUNT: usize = 64;
const OVERVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// An admin request, which runs between decisions.
pub(super) type Inspection = Box<dyn FnOnce(&Scheduler, Timestamp) + Send>;

pub(super) struct DecisionLoop {
    clock: Clock,
    scheduler: Scheduler,
    endpoint: Endpoint,
    pool_queries: mpsc::Receiver<(PoolQuery, oneshot::Sender<PoolAnswer>)>,
    inspections: mpsc::Receiver<Inspection>,
    overview: watch::Sender<Overview>,
    next_overview_at: Timestamp,
    metrics: DecisionMetrics,
    sent_plans: VecDeque<Arc<Plan>>,
}

impl DecisionLoop {
    pub fn new(
        config: &Config,
        endpoint: Endpoint,
        metrics: DecisionMetrics,
        inspections: mpsc::Receiver<Inspection>,
        overview: watch::Sender<Overview>,
    ) -> Self {
        let clock = Clock::start();
        Self {
            clock,
            scheduler: Scheduler::new(config, rand::random(), clock.now()),
            pool_queries: endpoint.accept_pool_queries(),
            endpoint,
            inspections,
            overview,
            next_overview_at: Timestamp::ZERO,
            metrics,
            sent_plans: VecDeque::new(),
        }
    }

    pub async fn run(mut self, shutdown: CancellationToken) -> Endpoint {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut cancellation = std::pin::pin!(shutdown.cancelled());
        let mut drained_at = self.clock.now();
        loop {
            self.handle_gateway_events();
            let started_at = self.clock.now();
            let has_events = self.handle_other_events();
            self.send_outputs();
            if !has_events {
                drained_at = started_at;
            }
            self.scheduler
                .set_input_backlogged(started_at - drained_at > MAX_DRAIN_INTERVAL);
            let timeout = self.handle_timeouts();
            self.metrics
                .record_background_duration(self.clock.now() - started_at);
            let is_busy = timeout.is_none() || has_events;
            if let Some(deadline) = timeout.map(|at| self.clock.to_instant(at).into())
                && deadline != timer.deadline()
            {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = &mut cancellation => return self.endpoint,
                Some(inspect) = self.inspections.recv() => inspect(&self.scheduler, self.clock.now()),
                Some((query, answer)) = self.pool_queries.recv() => {
                    let _ = answer.send(self.scheduler.handle_pool_query(&query));
                }
                () = async {}, if is_busy => tokio::task::consume_budget().await,
                event = self.endpoint.receive(), if !is_busy => {
                    self.handle_event(event);
                }
                () = &mut timer => {}
            }
        }
    }

    /// Replies leave together, so that they wake the gateways' thread once.
    fn handle_gateway_events(&mut self) {
        let slice_end = self.clock.now() + GATEWAY_SLICE;
        while let Some(event) = self.endpoint.try_receive_from_gateways() {
            if self.handle_event(event) >= slice_end {
                break;
            }
        }
        self.send_outputs();
    }

    /// Returns whether events may still be waiting.
    fn handle_other_events(&mut self) -> bool {
        let slice_end = self.clock.now() + BACKGROUND_SLICE;
        let mut events = SmallVec::<[NetworkEvent; EVENT_BATCH_SIZE]>::new();
        loop {
            let received = std::iter::from_fn(|| self.endpoint.try_receive());
            events.extend(received.take(EVENT_BATCH_SIZE));
            self.scheduler.prefetch_reports(&events);
            if events.is_empty() {
                return false;
            }
            let mut last_started_at = Timestamp::ZERO;
            for event in events.drain(..) {
                last_started_at = self.handle_event(event);
            }
            if last_started_at >= slice_end {
                return true;
            }
        }
    }

    /// Returns the time at which the handling of `event` started.
    fn handle_event(&mut self, event: NetworkEvent) -> Timestamp {
        let is_decision = matches!(event, NetworkEvent::Received(_, Message::PlanRequest(_)));
        let started_at = self.clock.now();
        self.scheduler.handle_network_event(started_at, event);
        if is_decision {
            self.metrics.record_duration(self.clock.now() - started_at);
        }
        started_at
    }

    /// Returns the next timeout, or `None` if one is still due.
    fn handle_timeouts(&mut self) -> Option<Timestamp> {
        let mut now = self.clock.now();
        if now >= self.next_overview_at {
            self.next_overview_at = now + OVERVIEW_INTERVAL;
            self.overview.send_replace(self.scheduler.get_overview());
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
        while let Some(command) = self.scheduler.poll_output() {
            if let NetworkCommand::Send(_, Message::PlanReply(reply)) = &command {
                self.metrics.record_reply(reply);
                self.sent_plans.truncate(RETAINED_PLAN_COUNT);
                if let Ok(plan) = &reply.result {
                    self.sent_plans.push_front(plan.clone());
                }
            }
            self.endpoint.execute(command);
        }
    }
}
