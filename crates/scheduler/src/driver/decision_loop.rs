//! The loop on the thread that owns the state machine.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    Clock, Message, NetworkCommand, NetworkEvent, PoolAnswer, PoolQuery, Timestamp,
};
use kvfleet_transport::Endpoint;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::metrics::DecisionMetrics;
use crate::Scheduler;
use crate::status::Overview;

/// Events that one iteration takes from the endpoint.
const RECEIVE_BATCH_SIZE: usize = 512;
/// The time that one iteration gives to deferred events, and again to timeouts.
const BACKGROUND_SLICE: Duration = Duration::from_micros(100);
/// With this many deferred, the loop stops receiving, and TCP pushes back on the senders.
const MAX_DEFERRED_EVENTS: usize = 1 << 16;
const OVERVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// An admin request, which runs between decisions.
pub(super) type Inspection = Box<dyn FnOnce(&Scheduler, Timestamp) + Send>;

pub(super) struct DecisionLoop {
    clock: Clock,
    scheduler: Scheduler,
    endpoint: Endpoint,
    /// Reports and connection changes, in order. Gateways' messages overtake them.
    deferred_events: VecDeque<NetworkEvent>,
    pool_queries: mpsc::Receiver<(PoolQuery, oneshot::Sender<PoolAnswer>)>,
    inspections: mpsc::Receiver<Inspection>,
    overview: watch::Sender<Overview>,
    next_overview_at: Timestamp,
    metrics: DecisionMetrics,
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
            deferred_events: VecDeque::new(),
            inspections,
            overview,
            next_overview_at: Timestamp::ZERO,
            metrics,
        }
    }

    pub async fn run(mut self, shutdown: CancellationToken) -> Endpoint {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut cancellation = std::pin::pin!(shutdown.cancelled());
        loop {
            self.receive_events();
            let started_at = self.clock.now();
            self.handle_deferred_events();
            let timeout = self.handle_timeouts();
            self.metrics
                .record_background_duration(self.clock.now() - started_at);
            let is_busy = timeout.is_none() || !self.deferred_events.is_empty();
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
                event = self.endpoint.receive(), if !is_busy => self.dispatch_event(event),
                () = &mut timer => {}
            }
        }
    }

    fn receive_events(&mut self) {
        let room = MAX_DEFERRED_EVENTS.saturating_sub(self.deferred_events.len());
        for _ in 0..RECEIVE_BATCH_SIZE.min(room) {
            match self.endpoint.try_receive() {
                Some(event) => self.dispatch_event(event),
                None => return,
            }
        }
    }

    fn dispatch_event(&mut self, event: NetworkEvent) {
        match event {
            NetworkEvent::Received(_, Message::Report(_))
            | NetworkEvent::Connected { .. }
            | NetworkEvent::Disconnected(_) => self.deferred_events.push_back(event),
            NetworkEvent::Received(_, Message::PlanRequest(_)) => {
                let started_at = self.clock.now();
                self.scheduler.handle_network_event(started_at, event);
                self.metrics.record_duration(self.clock.now() - started_at);
                self.send_outputs();
            }
            NetworkEvent::Received(..) => {
                self.scheduler.handle_network_event(self.clock.now(), event);
                self.send_outputs();
            }
        }
    }

    fn handle_deferred_events(&mut self) {
        let mut now = self.clock.now();
        let slice_end = now + BACKGROUND_SLICE;
        while now < slice_end
            && let Some(event) = self.deferred_events.pop_front()
        {
            self.scheduler.handle_network_event(now, event);
            self.send_outputs();
            now = self.clock.now();
        }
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
            }
            self.endpoint.execute(command);
        }
    }
}
