//! The reading side of a fetch stream, for workers and pool clients alike.

use std::io;

use kvfleet_protocol::{BlockRange, MAX_FRAME_BYTES, NodeId, ReplyFrame};
use serde::Serialize;

use crate::connection::Connection;
use crate::data_client::DataClient;

/// Yields the holder's reply frames, and checks that they answer for each requested block once.
/// Dropping an unfinished stream closes its connection.
pub struct FetchStream<'a> {
    client: &'a DataClient,
    source: NodeId,
    connection: Connection,
    first_frame: Option<ReplyFrame>,
    first_index: u32,
    is_answered: Vec<bool>,
    unanswered_count: usize,
    /// The holder waits for the confirmation of the last run.
    is_confirmation_pending: bool,
}

impl<'a> FetchStream<'a> {
    /// Sends `request`, which asks for the non-empty range `blocks`, and waits for a first reply.
    pub async fn open(
        client: &'a DataClient,
        source: NodeId,
        request: &(impl Serialize + Sync),
        blocks: BlockRange,
    ) -> io::Result<Self> {
        let (connection, first_frame) = client.exchange(source, request).await?;
        Ok(Self {
            client,
            source,
            connection,
            first_frame: Some(first_frame),
            first_index: blocks.start,
            is_answered: vec![false; blocks.len()],
            unanswered_count: blocks.len(),
            is_confirmation_pending: false,
        })
    }

    /// Returns whether the frames so far have answered for every block.
    pub fn is_complete(&self) -> bool {
        self.unanswered_count == 0
    }

    /// Returns the next frame. After `Blocks`, the caller reads the run from the connection.
    pub async fn read_frame(&mut self) -> io::Result<ReplyFrame> {
        self.confirm_run().await?;
        let frame = match self.first_frame.take() {
            Some(frame) => frame,
            None => self.connection.read_frame(MAX_FRAME_BYTES).await?,
        };
        match &frame {
            ReplyFrame::Blocks {
                first_index,
                lengths,
                needs_confirmation,
                ..
            } => {
                self.is_confirmation_pending = *needs_confirmation;
                self.mark_answered(*first_index, lengths.len())?;
            }
            ReplyFrame::Missing(blocks) => self.mark_answered(blocks.start, blocks.len())?,
            ReplyFrame::Pending { .. } => {}
            &ReplyFrame::Padding { byte_count, .. } => {
                self.connection.discard(byte_count as usize).await?
            }
        }
        Ok(frame)
    }

    pub fn get_connection(&mut self) -> &mut Connection {
        &mut self.connection
    }

    /// Returns the connection of a complete stream to the pool.
    pub async fn finish(mut self) {
        debug_assert!(self.is_complete());
        if self.confirm_run().await.is_ok() {
            self.client.release(self.source, self.connection);
        }
    }

    async fn confirm_run(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_confirmation_pending) {
            self.connection.queue_frame(&())?;
            self.connection.flush().await?;
        }
        Ok(())
    }

    fn mark_answered(&mut self, first_index: u32, block_count: usize) -> io::Result<()> {
        let flags = (first_index.checked_sub(self.first_index))
            .and_then(|offset| {
                self.is_answered
                    .get_mut(offset as usize..)?
                    .get_mut(..block_count)
            })
            .filter(|flags| !flags.is_empty() && !flags.contains(&true));
        let Some(flags) = flags else {
            let message = format!(
                "the reply for {block_count} blocks from index {first_index} is empty, repeated \
                 or outside the request"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        flags.fill(true);
        self.unanswered_count -= block_count;
        Ok(())
    }
}
