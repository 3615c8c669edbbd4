//! The two ends of a fetch stream on a shared connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kvfleet_protocol::{Block, FetchReply, FetchRequest, NodeId, StreamId};
use tokio::sync::{mpsc, oneshot};

use super::task::Command;
use super::{CommandSender, FetchMesh};

fn create_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the stream was closed")
}

/// The reader's end. It checks neither the blocks nor their indices. Dropping it before it is
/// complete cancels the fetch, and keeps the connection.
pub struct OutgoingFetch {
    mesh: Arc<FetchMesh>,
    source: NodeId,
    id: StreamId,
    commands: CommandSender,
    replies: mpsc::UnboundedReceiver<FetchReply<Block>>,
    /// Kept until the first reply on a connection that was already open, which may be dead.
    repeatable_request: Option<FetchRequest>,
    /// In blocks, or in bytes for a probe.
    unanswered_count: usize,
}

impl FetchMesh {
    pub fn open_fetch(self: &Arc<Self>, source: NodeId, request: FetchRequest) -> OutgoingFetch {
        let connection = self.find_connection(source);
        let repeatable_request = connection.as_ref().map(|_| request.clone());
        let commands = connection.unwrap_or_else(|| self.dial_peer(source));
        let id = self.next_stream_id.fetch_add(1, Ordering::Relaxed);
        let unanswered_count = (request.probe_bytes)
            .map_or(request.blocks.len(), |byte_count| byte_count as usize)
            .max(1);
        let (sender, replies) = mpsc::unbounded_channel();
        let _ = commands.send(Command::Open(id, Box::new(request), sender));
        OutgoingFetch {
            mesh: self.clone(),
            source,
            id,
            commands,
            replies,
            repeatable_request,
            unanswered_count,
        }
    }
}

impl OutgoingFetch {
    pub fn is_complete(&self) -> bool {
        self.unanswered_count == 0
    }

    pub fn has_waiting_reply(&self) -> bool {
        !self.replies.is_empty()
    }

    pub async fn read_reply(&mut self) -> io::Result<FetchReply<Block>> {
        let mut reply = self.replies.recv().await;
        if let Some(request) = self.repeatable_request.take()
            && reply.is_none()
            && self.commands.is_closed()
        {
            *self = self.mesh.open_fetch(self.source, request);
            self.repeatable_request = None;
            reply = self.replies.recv().await;
        }
        let reply = reply.ok_or_else(create_closed_error)?;
        self.unanswered_count = self.unanswered_count.saturating_sub(match &reply {
            FetchReply::Blocks { blocks, .. } => blocks.len(),
            FetchReply::Missing(blocks) => blocks.len().max(1),
            FetchReply::Padding { byte_count, .. } => (*byte_count as usize).max(1),
            FetchReply::Pending { .. } => 0,
        });
        Ok(reply)
    }
}

impl Drop for OutgoingFetch {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::EndOutgoing {
            id: self.id,
            is_complete: self.is_complete(),
        });
    }
}

/// The holder's end. Dropping it before [`Self::finish`] fails the fetch.
pub struct IncomingFetch {
    pub request: FetchRequest,
    pub(super) id: StreamId,
    pub(super) commands: CommandSender,
    /// Its sender is dropped when the reader cancels or the connection ends.
    pub(super) closed: oneshot::Receiver<()>,
    pub(super) is_complete: bool,
}

impl IncomingFetch {
    /// Returns when `replies` have been copied for the socket. Streams take turns.
    pub async fn write_replies(&self, replies: Vec<FetchReply<Block>>) -> io::Result<()> {
        let (sender, written) = oneshot::channel();
        let _ = (self.commands).send(Command::Write(self.id, replies.into(), sender));
        written.await.map_err(|_| create_closed_error())
    }

    /// Cancel safe. Call it no more after it has returned.
    pub async fn wait_until_closed(&mut self) -> io::Error {
        let _ = (&mut self.closed).await;
        create_closed_error()
    }

    /// Every block has been answered for.
    pub fn finish(mut self) {
        self.is_complete = true;
    }
}

impl Drop for IncomingFetch {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::EndIncoming {
            id: self.id,
            is_complete: self.is_complete,
        });
    }
}
