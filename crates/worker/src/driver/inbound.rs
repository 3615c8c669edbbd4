//! Fetches from other workers.

use std::future::poll_fn;
use std::io;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use kvfleet_protocol::{
    FetchReply, FetchRequest, MAX_POOL_VALUE_BYTES, MAX_PROBE_BYTES, NodeId, ReplyFrame,
};
use kvfleet_transport::FetchStream;
use tokio::task::AbortHandle;

use super::engine::ProcessEngine;
use super::executors::{Executors, TransferClass};
use super::node::Node;
use super::shared_fetches::read_shared_stream;
use crate::FetchId;

/// A stream reports its progress when it waits for bytes, and otherwise after this many, because
/// each report takes the worker's lock.
const PROGRESS_BATCH_BYTES: u64 = 1 << 20;

pub(super) enum FetchError {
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
    block_bytes: Option<u64>,
) -> AbortHandle {
    let executors = &node.executors;
    let is_probe = request.probe_bytes.is_some();
    // An adoption may bring a pool client's values, which have any size.
    let valid_lengths = match block_bytes {
        None => 0..=node.block_bytes.max(MAX_POOL_VALUE_BYTES as u64),
        Some(byte_count) => byte_count..=byte_count,
    };
    let class = match block_bytes {
        // A probe of the link's rate takes the connection that many of this worker's blocks would.
        _ if request.probe_bytes > Some(MAX_PROBE_BYTES) => {
            Executors::get_fetch_class(node.block_bytes, u16::MAX.into())
        }
        _ if is_probe => TransferClass::Control,
        None => TransferClass::Bulk,
        Some(byte_count) => Executors::get_fetch_class(byte_count, request.blocks.len()),
    };
    let node = node.clone();
    executors.spawn_transfer(class, async move {
        let start_time = Instant::now();
        let result = match class {
            TransferClass::Control => {
                read_shared_stream(&node, fetch, source, request, valid_lengths).await
            }
            _ => {
                Box::pin(read_dedicated_stream(
                    &node,
                    class,
                    fetch,
                    source,
                    request,
                    valid_lengths,
                ))
                .await
            }
        };
        match result {
            Ok(()) if is_probe => {}
            Ok(()) => (node.fetch_durations).observe(start_time.elapsed().as_secs_f64()),
            Err(FetchError::Io(error)) => {
                tracing::debug!(%source, %error, "a fetch failed");
                node.receive_from_link(0, move |worker, now| {
                    worker.handle_fetch_closed(now, fetch)
                });
            }
            Err(FetchError::Checksum { block_index }) => {
                tracing::warn!(%source, block_index, "a fetched block failed its checksum");
                node.receive_from_link(0, move |worker, now| {
                    worker.handle_fetch_corrupted(now, fetch)
                });
            }
        }
    })
}

/// Large blocks have a connection for each stream, so they are neither copied nor in the way.
async fn read_dedicated_stream(
    node: &Arc<Node<impl ProcessEngine>>,
    class: TransferClass,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
    valid_lengths: RangeInclusive<u64>,
) -> Result<(), FetchError> {
    let (chain, blocks) = (request.chain.clone(), request.blocks.clone());
    let client = match class {
        TransferClass::Bulk => &node.bulk_fetch_client,
        _ => &node.fetch_client,
    };
    let mut stream = FetchStream::open(client, source, &request, blocks).await?;
    let unreported_bytes = AtomicU64::new(0);
    let report_progress = |min_bytes| {
        if unreported_bytes.load(Relaxed) >= min_bytes {
            let byte_count = unreported_bytes.swap(0, Relaxed);
            node.receive_from_link(byte_count, move |worker, now| {
                worker.handle_fetch_progress(now, fetch, byte_count)
            });
        }
    };
    let record_progress = |byte_count: usize| {
        unreported_bytes.fetch_add(byte_count as u64, Relaxed);
        report_progress(PROGRESS_BATCH_BYTES);
    };
    let deliver = |reply| {
        node.receive_from_link(0, move |worker, now| {
            worker.handle_fetch_reply(now, fetch, reply)
        })
    };
    loop {
        let reply = match stream.read_frame().await? {
            ReplyFrame::Missing(blocks) => FetchReply::Missing(blocks),
            ReplyFrame::Pending { hop_count } => FetchReply::Pending { hop_count },
            // The worker closes a probe when its time has passed.
            ReplyFrame::Padding {
                byte_count,
                elapsed,
            } => {
                let reply = FetchReply::Padding {
                    byte_count,
                    elapsed,
                };
                node.receive_from_link(byte_count.into(), move |worker, now| {
                    worker.handle_fetch_reply(now, fetch, reply)
                });
                continue;
            }
            ReplyFrame::Blocks {
                first_index,
                lengths,
                tier,
                elapsed,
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
                    &node.memory,
                    record_progress,
                );
                let (blocks, invalid_offset) =
                    run_after_each_poll(run, || report_progress(1)).await?;
                if let Some(offset) = invalid_offset.filter(|_| !node.ignores_checksums) {
                    return Err(reject(offset));
                }
                FetchReply::Blocks {
                    first_index,
                    blocks,
                    tier,
                    elapsed,
                }
            }
        };
        if stream.is_complete() {
            // The connection is idle first, so that a fetch caused by this reply can reuse it.
            stream.finish().await;
            deliver(reply);
            return Ok(());
        }
        deliver(reply);
    }
}

async fn run_after_each_poll<T>(future: impl Future<Output = T>, callback: impl Fn()) -> T {
    let mut future = pin!(future);
    let poll_future = |context: &mut std::task::Context<'_>| {
        let status = future.as_mut().poll(context);
        callback();
        status
    };
    poll_fn(poll_future).await
}
