//! Owns the workers' endpoint, exchanges batches with the decision thread, and applies live events
//! to the index.
//!
//! A connection's queues, waker and messages were last written by a socket thread, so each use of
//! one is several cache misses. Here they do not delay decisions (journal/scheduler-budget.md).

use std::sync::Arc;
use std::time::Instant;

use kvfleet_protocol::{Message, NetworkCommand, NetworkEvent, NodeId, PoolOrder};
use kvfleet_transport::Endpoint;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinHandle;

use crate::index::{LiveEvents, SharedIndex};

/// Reports whose cache misses overlap. A batch takes the decision thread about 30 us.
const EVENT_BATCH_SIZE: usize = 24;
/// Holds the reports of 10,000 workers for longer than it takes the decision thread to notice a lag.
const QUEUED_BATCH_COUNT: usize = 2048;

/// Events, and when the relay received them.
pub(super) type EventBatch = (Instant, Vec<NetworkEvent>);

/// What the decision thread passes to the relay. It holds no memory that the decision thread
/// allocated: mimalloc would later collect that with one serial cache miss for each block.
#[derive(Default)]
pub(super) struct RelayBatch {
    pub commands: Vec<NetworkCommand>,
    pub orders: Vec<(NodeId, PoolOrder)>,
    pub live_events: Vec<LiveEvents>,
    /// To be freed.
    pub handled_events: Vec<Vec<NetworkEvent>>,
}

/// Both sides swap their batch with this one, so the buffers are reused. It is unbounded, because
/// the relay empties it first and never waits for a socket.
#[derive(Default)]
struct Exchange {
    batch: Mutex<RelayBatch>,
    is_filled: Notify,
}

pub(super) struct Relay {
    pub events: mpsc::Receiver<EventBatch>,
    pub next_batch: RelayBatch,
    exchange: Arc<Exchange>,
}

impl RelayBatch {
    /// Live events come only with handled events.
    fn is_empty(&self) -> bool {
        self.commands.is_empty() && self.orders.is_empty() && self.handled_events.is_empty()
    }

    fn execute_commands(&mut self, endpoint: &mut Endpoint, index: &SharedIndex) {
        let orders = (self.orders.drain(..)).map(|(worker, order)| {
            NetworkCommand::Send(worker, Message::PoolOrder(Box::new(order)))
        });
        for command in self.commands.drain(..).chain(orders) {
            endpoint.execute(command);
        }
        index.apply_live_events(&mut self.live_events);
        self.handled_events.clear();
    }
}

impl Relay {
    /// The task returns `endpoint` when the relay is dropped.
    pub fn spawn(
        runtime: &Handle,
        endpoint: Endpoint,
        index: SharedIndex,
    ) -> (Self, JoinHandle<Endpoint>) {
        let (event_sender, events) = mpsc::channel(QUEUED_BATCH_COUNT);
        let relay = Self {
            events,
            next_batch: RelayBatch::default(),
            exchange: Arc::default(),
        };
        let task = exchange_batches(endpoint, index, event_sender, relay.exchange.clone());
        (relay, runtime.spawn(task))
    }

    pub fn send_batch(&mut self) {
        if self.next_batch.is_empty() {
            return;
        }
        let (mut shared, next) = (self.exchange.batch.lock(), &mut self.next_batch);
        if shared.is_empty() {
            std::mem::swap(&mut *shared, next);
            drop(shared);
            self.exchange.is_filled.notify_one();
        } else {
            shared.commands.append(&mut next.commands);
            shared.orders.append(&mut next.orders);
            shared.live_events.append(&mut next.live_events);
            shared.handled_events.append(&mut next.handled_events);
        }
    }
}

async fn exchange_batches(
    mut endpoint: Endpoint,
    index: SharedIndex,
    events: mpsc::Sender<EventBatch>,
    exchange: Arc<Exchange>,
) -> Endpoint {
    let mut outputs = RelayBatch::default();
    loop {
        let receive = async { (events.reserve().await, endpoint.receive().await) };
        tokio::select! {
            biased;
            () = events.closed() => return endpoint,
            () = exchange.is_filled.notified() => {
                std::mem::swap(&mut *exchange.batch.lock(), &mut outputs);
                outputs.execute_commands(&mut endpoint, &index);
            }
            (Ok(permit), first) = receive => {
                let mut batch = Vec::with_capacity(EVENT_BATCH_SIZE);
                let further = std::iter::from_fn(|| endpoint.try_receive());
                batch.extend([first].into_iter().chain(further).take(EVENT_BATCH_SIZE));
                permit.send((Instant::now(), batch));
            }
        }
    }
}
