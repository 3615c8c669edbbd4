//! The task behind one shared connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kvfleet_protocol::{
    Block, FetchReply, FetchRequest, FlowMessage, Location, MAX_FRAME_BYTES, SharedFetchFrame,
    StreamId,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use socket2::SockRef;
use tokio::sync::{mpsc, oneshot};

use super::streams::IncomingFetch;
use super::{CommandSender, FetchMesh};
use crate::connection::Connection;
use crate::idle_connections::MIN_IDLE_TIME;
use crate::run::count_leading;
use crate::socket::enable_failure_detection;

/// The most block bytes in one stream's turn, and the most that wait in the write buffer and unsent
/// in the socket. A small fetch waits behind a few times this much of a large one.
const TURN_BYTES: usize = 64 << 10;
/// A holder answers every request or cancellation well within this time. After it, the next fetch
/// gets a new connection instead of waiting for TCP's backoff or for the rest of a corrupt frame.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between keepalive packets on an idle connection. A flat fleet has half a million of these.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(120);

type ReplySender = mpsc::UnboundedSender<FetchReply<Block>>;

pub(super) enum Command {
    Open(StreamId, Box<FetchRequest>, ReplySender),
    EndOutgoing {
        id: StreamId,
        is_complete: bool,
    },
    Write(StreamId, VecDeque<FetchReply<Block>>, oneshot::Sender<()>),
    EndIncoming {
        id: StreamId,
        is_complete: bool,
    },
    Flow(FlowMessage),
    /// Has no effect if the connection was used within [`MIN_IDLE_TIME`].
    CloseIfIdle,
}

/// What the mesh needs to decide whether to keep a connection.
#[derive(Default)]
pub(super) struct ConnectionUsage {
    /// The peer is in another domain.
    pub is_remote: bool,
    /// `None` during the handshake, and while a stream is open or a frame is unsent.
    pub idle_since: Option<Instant>,
}

struct PendingWrite {
    id: StreamId,
    replies: VecDeque<FetchReply<Block>>,
    written: oneshot::Sender<()>,
}

/// Each side numbers the streams that it opens.
pub(super) struct ConnectionTask {
    mesh: Arc<FetchMesh>,
    connection: Connection,
    /// Declared before the streams, so that it is closed by the time that they see their end.
    commands: mpsc::UnboundedReceiver<Command>,
    command_sender: CommandSender,
    outgoing: FxHashMap<StreamId, ReplySender>,
    incoming: FxHashMap<StreamId, oneshot::Sender<()>>,
    /// In the order of their turns.
    pending_writes: VecDeque<PendingWrite>,
    /// When the first request since the last received frame was sent.
    unanswered_since: Option<Instant>,
    /// The last poll left its frames in the write buffer, and the next one must send them.
    is_flush_deferred: bool,
    usage: Arc<Mutex<ConnectionUsage>>,
}

impl ConnectionTask {
    pub fn new(
        mesh: Arc<FetchMesh>,
        connection: Connection,
        command_sender: CommandSender,
        commands: mpsc::UnboundedReceiver<Command>,
        usage: Arc<Mutex<ConnectionUsage>>,
    ) -> Box<Self> {
        Box::new(Self {
            mesh,
            connection,
            commands,
            command_sender,
            outgoing: FxHashMap::default(),
            incoming: FxHashMap::default(),
            pending_writes: VecDeque::new(),
            unanswered_since: None,
            is_flush_deferred: false,
            usage,
        })
    }

    /// For the side that dialed. The first requests share a packet with the handshake.
    pub async fn finish_handshake(&mut self) -> io::Result<()> {
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(command)?;
        }
        let response = self.connection.read_handshake_response().await?;
        self.record_location(&response.node.location);
        Ok(())
    }

    pub fn record_location(&self, peer_location: &Location) {
        self.usage.lock().is_remote = *peer_location != self.mesh.node.location;
    }

    pub async fn run(mut self: Box<Self>) -> io::Result<()> {
        let socket = self.connection.get_socket();
        enable_failure_detection(socket, KEEPALIVE_INTERVAL)?;
        SockRef::from(socket).set_tcp_notsent_lowat(TURN_BYTES as u32)?;
        poll_fn(|context| self.poll_exchange(context)).await
    }

    fn poll_exchange(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let _ = self.poll_receive(context)?;
        let mut has_flow_message = false;
        while let Poll::Ready(Some(command)) = self.commands.poll_recv(context) {
            has_flow_message |= matches!(command, Command::Flow(_));
            self.handle_command(command)?;
        }
        // Blocks pass through their stream's task, so the first ones after a demand, or their grant,
        // follow one turn of the runtime later. Waiting for it saves a write and the peer's wake-up.
        self.is_flush_deferred = has_flow_message && !self.is_flush_deferred;
        if self.is_flush_deferred {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        loop {
            self.encode_pending_writes()?;
            ready!(self.connection.poll_flush(context))?;
            if self.pending_writes.is_empty() {
                break;
            }
        }
        if self.outgoing.is_empty() && self.incoming.is_empty() {
            self.usage
                .lock()
                .idle_since
                .get_or_insert_with(Instant::now);
        }
        Poll::Pending
    }

    /// Returns only errors.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while let Some(frame) = self.connection.take_frame(MAX_FRAME_BYTES)? {
                self.unanswered_since = None;
                self.usage.lock().idle_since = None;
                self.handle_frame(frame)?;
            }
            ready!(self.connection.poll_fill(context))?;
        }
    }

    fn handle_frame(&mut self, frame: SharedFetchFrame) -> io::Result<()> {
        match frame {
            SharedFetchFrame::Open { stream, request } => {
                let (sender, closed) = oneshot::channel();
                self.incoming.insert(stream, sender);
                let fetch = IncomingFetch {
                    request,
                    id: stream,
                    commands: self.command_sender.clone(),
                    closed,
                    is_complete: false,
                };
                if let Some(handler) = self.mesh.fetch_handler.get() {
                    handler(fetch);
                }
            }
            SharedFetchFrame::Cancel { stream } => self.end_incoming_stream(stream, false)?,
            SharedFetchFrame::Reply { stream, reply, .. } => {
                if let Some(replies) = self.outgoing.get(&stream) {
                    let _ = replies.send(reply);
                }
            }
            SharedFetchFrame::Flow(message) => {
                if let Some(handler) = self.mesh.flow_handler.get() {
                    handler(message);
                }
            }
            SharedFetchFrame::Abort { stream } => drop(self.outgoing.remove(&stream)),
        }
        Ok(())
    }

    fn handle_command(&mut self, command: Command) -> io::Result<()> {
        if !matches!(command, Command::CloseIfIdle) {
            self.usage.lock().idle_since = None;
        }
        match command {
            Command::Open(stream, request, replies) => {
                self.outgoing.insert(stream, replies);
                let since = self.unanswered_since.get_or_insert_with(Instant::now);
                if since.elapsed() > SILENCE_TIMEOUT {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                let request = *request;
                (self.connection).queue_frame(&SharedFetchFrame::Open { stream, request })?;
            }
            Command::EndOutgoing { id, is_complete } => {
                if self.outgoing.remove(&id).is_some() && !is_complete {
                    (self.connection).queue_frame(&SharedFetchFrame::Cancel { stream: id })?;
                }
            }
            Command::Write(id, replies, written) if self.incoming.contains_key(&id) => {
                (self.pending_writes).push_back(PendingWrite {
                    id,
                    replies,
                    written,
                });
            }
            Command::Write(..) => {}
            Command::EndIncoming { id, is_complete } => {
                self.end_incoming_stream(id, is_complete)?
            }
            Command::Flow(message) => {
                (self.connection).queue_frame(&SharedFetchFrame::Flow(message))?
            }
            Command::CloseIfIdle => {
                if (self.usage.lock().idle_since)
                    .is_some_and(|since| since.elapsed() >= MIN_IDLE_TIME)
                {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "it was idle"));
                }
            }
        }
        Ok(())
    }

    fn end_incoming_stream(&mut self, stream: StreamId, is_complete: bool) -> io::Result<()> {
        if self.incoming.remove(&stream).is_some() && !is_complete {
            self.pending_writes.retain(|write| write.id != stream);
            (self.connection).queue_frame(&SharedFetchFrame::Abort { stream })?;
        }
        Ok(())
    }

    fn encode_pending_writes(&mut self) -> io::Result<()> {
        while self.connection.get_queued_byte_count() < TURN_BYTES
            && let Some(mut write) = self.pending_writes.pop_front()
        {
            if let Some(reply) = take_turn(&mut write.replies) {
                let padding = match reply {
                    FetchReply::Padding { byte_count, .. } => vec![0; byte_count as usize].into(),
                    _ => Bytes::new(),
                };
                let stream = write.id;
                (self.connection).queue_frame(&SharedFetchFrame::Reply {
                    stream,
                    reply,
                    padding,
                })?;
            }
            match write.replies.is_empty() {
                true => _ = write.written.send(()),
                false => self.pending_writes.push_back(write),
            }
        }
        Ok(())
    }
}

/// Removes the first reply, or as many of its blocks as fit in one turn.
fn take_turn(replies: &mut VecDeque<FetchReply<Block>>) -> Option<FetchReply<Block>> {
    if let FetchReply::Blocks {
        first_index,
        blocks,
        tier,
        elapsed,
    } = replies.front_mut()?
    {
        let count = count_leading(blocks.iter().map(|block| block.bytes.len()), TURN_BYTES);
        if count < blocks.len() {
            return Some(FetchReply::Blocks {
                first_index: std::mem::replace(first_index, *first_index + count as u32),
                blocks: blocks.drain(..count).collect(),
                tier: *tier,
                elapsed: *elapsed,
            });
        }
    }
    replies.pop_front()
}
