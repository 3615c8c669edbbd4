//! Fetches from other workers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::{FetchReply, FetchRequest, NodeId, ReplyFrame};
use kvfleet_transport::FetchStream;
use tokio::task::AbortHandle;

use super::node::{BlockWorker, Node};
use crate::FetchId;

/// One TCP connection is bound by one core on each side, so a large fetch uses several.
const MAX_STREAMS_PER_FETCH: u64 = 8;
const MIN_BYTES_PER_STREAM: u64 = 4 << 20;
/// How often the state machine hears of a large block that is still arriving.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(40);

enum FetchError {
    Io(io::Error),
    Checksum { block_index: usize },
}

impl From<io::Error> for FetchError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// Starts one task for each stream of the fetch.
pub(super) fn spawn_fetch_tasks(
    node: &Arc<Node>,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
) -> Vec<AbortHandle> {
    let byte_count = request.blocks.len() as u64 * node.block_bytes;
    let stream_count = match node.executors.has_large_blocks {
        true => (byte_count / MIN_BYTES_PER_STREAM).clamp(1, MAX_STREAMS_PER_FETCH),
        false => 1,
    };
    let blocks_per_stream = request.blocks.len().div_ceil(stream_count as usize).max(1);
    let spawn_stream = |start: u32| {
        let node = node.clone();
        let blocks = start..request.blocks.end.min(start + blocks_per_stream as u32);
        let request = FetchRequest {
            blocks,
            ..request.clone()
        };
        async move {
            match read_stream(&node, fetch, source, request).await {
                Ok(()) => {}
                Err(FetchError::Io(error)) => {
                    tracing::debug!(%source, %error, "a fetch failed");
                    node.fail_fetch(fetch, BlockWorker::handle_fetch_closed);
                }
                Err(FetchError::Checksum { block_index }) => {
                    tracing::warn!(%source, block_index, "a fetched block failed its checksum");
                    node.fail_fetch(fetch, BlockWorker::handle_fetch_corrupted);
                }
            }
        }
    };
    let runtime = node.executors.get_fetch_runtime();
    let starts = request.blocks.clone().step_by(blocks_per_stream);
    starts
        .map(|start| runtime.spawn(spawn_stream(start)).abort_handle())
        .collect()
}

async fn read_stream(
    node: &Arc<Node>,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
) -> Result<(), FetchError> {
    let start_time = Instant::now();
    let mut stream =
        FetchStream::open(&node.fetch_client, source, &request, request.blocks.clone()).await?;
    let mut last_progress_time = start_time;
    let mut report_progress = || {
        if last_progress_time.elapsed() >= PROGRESS_INTERVAL {
            last_progress_time = Instant::now();
            node.apply(|worker, now| worker.handle_fetch_progress(now, fetch));
        }
    };
    loop {
        let reply = match stream.read_frame().await? {
            ReplyFrame::Missing(blocks) => FetchReply::Missing(blocks),
            ReplyFrame::Pending { hop_count } => FetchReply::Pending { hop_count },
            ReplyFrame::Blocks {
                first_index,
                lengths,
                tier,
            } => {
                let reject = |offset| FetchError::Checksum {
                    block_index: first_index as usize + offset,
                };
                if let Some(offset) = lengths
                    .iter()
                    .position(|&length| u64::from(length) != node.block_bytes)
                {
                    return Err(reject(offset));
                }
                let keys = &request.chain[first_index as usize..];
                let run = stream.get_connection().read_blocks(
                    keys,
                    &lengths,
                    &node.buffers,
                    &mut report_progress,
                );
                let (blocks, invalid_offset) = run.await?;
                if let Some(offset) = invalid_offset.filter(|_| !node.ignores_checksums) {
                    return Err(reject(offset));
                }
                FetchReply::Blocks {
                    first_index,
                    blocks,
                    tier,
                }
            }
        };
        let deliver = || node.apply(|worker, now| worker.handle_fetch_reply(now, fetch, reply));
        if stream.is_complete() {
            // The connection is idle first, so that a fetch caused by this reply can reuse it.
            stream.finish();
            node.fetch_durations
                .observe(start_time.elapsed().as_secs_f64());
            deliver();
            return Ok(());
        }
        deliver();
    }
}
