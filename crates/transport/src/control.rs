//! The task behind one control connection. It encodes, writes, reads and decodes, so the
//! endpoint's owner only moves messages through channels.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kvfleet_protocol::{MAX_FRAME_BYTES, Message, NodeId, NodeInfo, Role};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::PollSender;
use tokio_util::task::TaskTracker;

use crate::connection::Connection;
use crate::metrics::ControlMetrics;
use crate::socket::enable_failure_detection;

/// Messages that the task has not encoded yet.
const MAX_QUEUED_MESSAGES: usize = 1 << 17;
/// Encoded bytes that the socket has not accepted when another message is sent.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A bulk message, and those after it, are not encoded while the socket has not accepted more than this.
const MAX_BYTES_BEFORE_BULK: usize = 1 << 20;
/// Droppable messages are dropped beyond this part of either queue, so that they never fill it.
pub(crate) const DROPPABLE_QUEUE_DIVISOR: usize = 4;
/// The time that a connection closed by this node has to deliver what is queued.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// The time between keepalive packets on an idle control connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Distinguishes successive connections to one peer.
pub(crate) type ConnectionId = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Accepted,
    Dialed,
    Scheduler { dialer_id: u32 },
}

pub(crate) struct OpenedConnection {
    pub id: ConnectionId,
    pub peer: NodeInfo,
    pub origin: Origin,
    /// Dropping it closes the connection.
    pub outgoing: mpsc::Sender<Message>,
}

pub(crate) enum ControlEvent {
    Opened(Box<OpenedConnection>),
    Received(NodeId, ConnectionId, Vec<Message>),
    Closed(NodeId, ConnectionId),
    /// A reload has replaced the list of schedulers.
    SchedulersChanged,
    /// The dialer's name no longer resolves to the address of its connection to `peer`.
    SchedulerMoved {
        peer: NodeId,
        dialer_id: u32,
    },
    /// Dialers' ids and names. Each name resolves to the address of the next one's connection, in a cycle.
    SchedulersSwapped(Box<[(u32, String)]>),
}

/// What the tasks of one endpoint share.
pub(crate) struct ControlContext {
    pub events: mpsc::Sender<ControlEvent>,
    /// For a scheduler's workers and a worker's gateways, so that no other peer waits for capacity
    /// behind thousands of them.
    pub secondary_events: mpsc::Sender<ControlEvent>,
    pub own_role: Role,
    pub next_connection_id: AtomicU64,
    pub tasks: TaskTracker,
    pub metrics: ControlMetrics,
    pub select_runtime: OnceLock<Box<dyn Fn(Role) -> Handle + Send + Sync>>,
}

/// Runs a connection whose handshake is complete. The result resolves when it is no longer in use.
pub(crate) fn spawn_control_task(
    shared: &Arc<ControlContext>,
    mut connection: Connection,
    mut peer: NodeInfo,
    origin: Origin,
) -> io::Result<oneshot::Receiver<()>> {
    // Two schedulers dial each other. Under one id, each connection would replace the other.
    if (peer.role, origin) == (Role::Scheduler, Origin::Accepted) {
        let (ip_high, ip_low, port) = peer.id.into();
        peer.id = (!ip_high, ip_low, port).into();
    }
    let runtime = shared.select_runtime.get().map(|select| select(peer.role));
    let _runtime_guard = runtime.as_ref().map(Handle::enter);
    if runtime.is_some() {
        connection.move_to_current_runtime()?;
    }
    enable_failure_detection(connection.get_socket(), KEEPALIVE_INTERVAL)?;
    let (outgoing, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
    let (end_sender, end_receiver) = oneshot::channel();
    let id = shared.next_connection_id.fetch_add(1, Ordering::Relaxed);
    let peer_id = peer.id;
    let is_secondary = match shared.own_role {
        Role::Scheduler => peer.role.is_worker(),
        _ => peer.role == Role::Gateway,
    };
    let events = match is_secondary {
        true => shared.secondary_events.clone(),
        false => shared.events.clone(),
    };
    let opened = Box::new(OpenedConnection {
        id,
        peer,
        origin,
        outgoing,
    });
    let mut task = ControlTask {
        connection,
        peer: peer_id,
        id,
        messages,
        deferred: VecDeque::new(),
        events: PollSender::new(events.clone()),
        undelivered: Some(ControlEvent::Opened(opened)),
        shared: shared.clone(),
    };
    shared.tasks.spawn(async move {
        let result = poll_fn(|context| task.poll_exchange(context)).await;
        // A reservation in the fair channel that is never polled again would hold a slot.
        drop(task.events);
        match result {
            Ok(()) => {
                drop(end_sender);
                let _ =
                    Box::pin(tokio::time::timeout(CLOSE_TIMEOUT, task.connection.close())).await;
            }
            Err(error) => {
                match error.kind() {
                    io::ErrorKind::InvalidData | io::ErrorKind::QuotaExceeded => {
                        tracing::warn!(peer = %peer_id, %error, "closing a control connection");
                    }
                    _ => tracing::debug!(peer = %peer_id, %error, "a control connection ended"),
                }
                drop((task.connection, end_sender));
                let _ = events.send(ControlEvent::Closed(peer_id, id)).await;
            }
        }
    });
    Ok(end_receiver)
}

struct ControlTask {
    connection: Connection,
    peer: NodeId,
    id: ConnectionId,
    messages: mpsc::Receiver<Message>,
    /// Taken from `messages`, and not encoded. The first is a bulk message.
    deferred: VecDeque<Message>,
    events: PollSender<ControlEvent>,
    /// Reading pauses until the endpoint has capacity for this.
    undelivered: Option<ControlEvent>,
    shared: Arc<ControlContext>,
}

impl ControlTask {
    /// Returns `Ok` when this node closes the connection.
    fn poll_exchange(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.poll_encode(context)?.is_pending() {
            if self.connection.poll_flush(context)?.is_ready() && !self.deferred.is_empty() {
                context.waker().wake_by_ref();
            }
            ready!(self.poll_receive(context))?;
        }
        // The endpoint may have sent more, and closed, since the messages above were encoded.
        let unread = std::iter::from_fn(|| self.messages.try_recv().ok());
        for message in self.deferred.drain(..).chain(unread) {
            self.connection.queue_frame(&message)?;
        }
        Poll::Ready(Ok(()))
    }

    /// Encodes the waiting messages, so that one write carries them all.
    fn poll_encode(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let backlog_bytes = self.connection.get_queued_byte_count();
        while (self.deferred.front()).is_some_and(|message| self.can_encode(message))
            && let Some(message) = self.deferred.pop_front()
        {
            self.encode_message(&message)?;
        }
        let mut batch = Vec::new();
        while ready!(
            self.messages
                .poll_recv_many(context, &mut batch, MAX_QUEUED_MESSAGES)
        ) > 0
        {
            if backlog_bytes > MAX_QUEUED_BYTES || self.deferred.len() > MAX_QUEUED_MESSAGES {
                self.shared.metrics.send_overflows.inc();
                return Poll::Ready(Err(io::Error::new(
                    io::ErrorKind::QuotaExceeded,
                    format!(
                        "the peer left more than {MAX_QUEUED_BYTES} bytes or {MAX_QUEUED_MESSAGES} messages unread"
                    ),
                )));
            }
            for message in batch.drain(..) {
                match self.deferred.is_empty() && self.can_encode(&message) {
                    true => self.encode_message(&message)?,
                    false => self.deferred.push_back(message),
                }
            }
        }
        Poll::Ready(Ok(()))
    }

    fn can_encode(&self, message: &Message) -> bool {
        self.connection.get_queued_byte_count() <= MAX_BYTES_BEFORE_BULK || !message.is_bulk()
    }

    fn encode_message(&mut self, message: &Message) -> io::Result<()> {
        let queued_bytes = self.connection.get_queued_byte_count();
        if message.is_droppable() && queued_bytes > MAX_QUEUED_BYTES / DROPPABLE_QUEUE_DIVISOR {
            self.shared.metrics.dropped_messages.inc();
            return Ok(());
        }
        self.connection.queue_frame(message)
    }

    /// Returns `Ok` when the endpoint is gone.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if self.undelivered.is_some() && ready!(self.events.poll_reserve(context)).is_err() {
                return Poll::Ready(Ok(()));
            }
            if let Some(event) = self.undelivered.take() {
                let _ = self.events.send_item(event);
            }
            let mut batch = Vec::new();
            while let Some(message) = self.connection.take_frame(MAX_FRAME_BYTES)? {
                batch.push(message);
            }
            if batch.is_empty() {
                ready!(self.connection.poll_fill(context))?;
            } else {
                self.undelivered = Some(ControlEvent::Received(self.peer, self.id, batch));
            }
        }
    }
}
