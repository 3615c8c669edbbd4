//! Fetches from other workers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::{
    Block, DataRequest, FetchReply, FetchRequest, MAX_POOL_VALUE_BYTES, NodeId, ReplyFrame,
};
use kvfleet_transport::FetchStream;
use tokio::task::AbortHandle;

use super::engine::ProcessEngine;
use super::executors::TransferClass;
use super::node::Node;
use crate::FetchId;

/// The interval of progress notifications for a large block that is still arriving.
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

pub(super) fn spawn_fetch_task(
    node: &Arc<Node<impl ProcessEngine>>,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
) -> AbortHandle {
    let executors = &node.executors;
    let class = executors.get_fetch_class(request.blocks.len() as u64 * node.block_bytes);
    let node = node.clone();
    executors.spawn_transfer(class, async move {
        match read_stream(&node, class, fetch, source, request).await {
            Ok(()) => {}
            Err(FetchError::Io(error)) => {
                tracing::debug!(%source, %error, "a fetch failed");
                node.apply_input(|worker, now| worker.handle_fetch_closed(now, fetch));
            }
            Err(FetchError::Checksum { block_index }) => {
                tracing::warn!(%source, block_index, "a fetched block failed its checksum");
                node.apply_input(|worker, now| worker.handle_fetch_corrupted(now, fetch));
            }
        }
    })
}

async fn read_stream(
    node: &Arc<Node<impl ProcessEngine>>,
    class: TransferClass,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
) -> Result<(), FetchError> {
    let start_time = Instant::now();
    let (chain, blocks) = (request.chain.clone(), request.blocks.clone());
    // A copy may hand over a pool client's values, which have any size.
    let valid_lengths = match request.due_after {
        Some(_) => node.block_bytes..=node.block_bytes,
        None => 0..=node.block_bytes.max(MAX_POOL_VALUE_BYTES as u64),
    };
    // Large transfers always keep their connections, whose buffers and windows have grown.
    let (client, is_last) = match class {
        TransferClass::Bulk => (&node.bulk_fetch_client, false),
        _ => (
            &node.fetch_client,
            node.fetch_client.is_full_without(source),
        ),
    };
    let mut stream =
        FetchStream::open(client, source, &DataRequest { request, is_last }, blocks).await?;
    let mut last_progress_time = start_time;
    let mut report_progress = || {
        if last_progress_time.elapsed() >= PROGRESS_INTERVAL {
            last_progress_time = Instant::now();
            node.apply_input(|worker, now| worker.handle_fetch_progress(now, fetch));
        }
    };
    let deliver =
        |reply| node.apply_input(|worker, now| worker.handle_fetch_reply(now, fetch, reply));
    let mut undelivered = None;
    loop {
        let mut reply = match stream.read_frame().await? {
            ReplyFrame::Missing(blocks) => FetchReply::Missing(blocks),
            ReplyFrame::Pending { hop_count } => FetchReply::Pending { hop_count },
            ReplyFrame::Blocks {
                first_index,
                lengths,
                tier,
                ..
            } => {
                let reject = |offset| FetchError::Checksum {
                    block_index: first_index as usize + offset,
                };
                if let Some(offset) = lengths
                    .iter()
                    .position(|&length| !valid_lengths.contains(&length.into()))
                {
                    return Err(reject(offset));
                }
                let keys = &chain[first_index as usize..];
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
        if let Some(mut earlier) = undelivered.take() {
            match append_blocks(&mut earlier, &mut reply) {
                true => reply = earlier,
                false => deliver(earlier),
            }
        }
        if stream.is_complete() {
            // The connection is idle first, so that a fetch caused by this reply can reuse it.
            if !is_last {
                stream.finish().await;
            }
            node.fetch_durations
                .observe(start_time.elapsed().as_secs_f64());
            deliver(reply);
            return Ok(());
        }
        if matches!(reply, FetchReply::Blocks { .. })
            && !node.executors.has_large_blocks
            && stream.get_connection().has_buffered_input()
        {
            // Slices that were read together are stored and reported as one extent.
            undelivered = Some(reply);
            continue;
        }
        deliver(reply);
    }
}

/// Moves the blocks of `later` to `earlier` if they continue it, and returns whether they do.
fn append_blocks(earlier: &mut FetchReply<Block>, later: &mut FetchReply<Block>) -> bool {
    match (earlier, later) {
        (
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
            },
            FetchReply::Blocks {
                first_index: later_index,
                blocks: later_blocks,
                tier: later_tier,
            },
        ) if tier == later_tier
            && *first_index as usize + blocks.len() == *later_index as usize =>
        {
            blocks.append(later_blocks);
            true
        }
        _ => false,
    }
}
