//! Owns the workers' endpoint, exchanges batches with the decision thread, and applies live events
//! to the index.
//!
//! A connection's queues, waker and messages were last written by a socket thread, so each use of
//! one is several cache misses. Here they do not delay decisions (journal/scheduler-budget.md).

use std::time::Instant;

use kvfleet_protocol::{NetworkCommand, NetworkEvent};
use kvfleet_transport::Endpoint;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::index::{SharedIndex, StreamEvents};

/// Reports whose cache misses overlap. A batch takes the decision thread about 30 us.
pub(super) const EVENT_BATCH_SIZE: usize = 24;
/// Holds the reports of 10,000 workers for longer than it takes the decision thread to notice a lag.
const QUEUED_BATCH_COUNT: usize = 2048;

/// Events, and when the relay received them.
pub(super) type EventBatch = (Instant, Vec<NetworkEvent>);

type OutputBatch = (Vec<NetworkCommand>, Vec<StreamEvents>);

pub(super) struct Relay {
    pub events: mpsc::Receiver<EventBatch>,
    /// Unbounded, because the relay empties it first and never waits for a socket.
    pub outputs: mpsc::UnboundedSender<OutputBatch>,
}

impl Relay {
    /// The task returns `endpoint` when the relay is dropped.
    pub fn spawn(
        runtime: &Handle,
        endpoint: Endpoint,
        index: SharedIndex,
    ) -> (Self, JoinHandle<Endpoint>) {
        let (event_sender, events) = mpsc::channel(QUEUED_BATCH_COUNT);
        let (outputs, output_receiver) = mpsc::unbounded_channel();
        let task = exchange_batches(endpoint, index, event_sender, output_receiver);
        (Self { events, outputs }, runtime.spawn(task))
    }
}

async fn exchange_batches(
    mut endpoint: Endpoint,
    index: SharedIndex,
    events: mpsc::Sender<EventBatch>,
    mut outputs: mpsc::UnboundedReceiver<OutputBatch>,
) -> Endpoint {
    loop {
        let receive = async { (events.reserve().await, endpoint.receive().await) };
        tokio::select! {
            biased;
            () = events.closed() => return endpoint,
            Some((commands, live_events)) = outputs.recv() => {
                commands.into_iter().for_each(|command| endpoint.execute(command));
                index.apply_events(live_events);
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
