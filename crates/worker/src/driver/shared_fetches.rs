//! Both ends of the fetches that share one connection for each pair of workers.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kvfleet_protocol::{Block, FetchReply, FetchRequest, NodeId};
use kvfleet_transport::IncomingFetch;

use super::engine::ProcessEngine;
use super::inbound::FetchError;
use super::node::{Node, OutboundReceiver};
use crate::FetchId;

pub(super) async fn read_shared_stream(
    node: &Arc<Node<impl ProcessEngine>>,
    fetch: FetchId,
    source: NodeId,
    request: FetchRequest,
    valid_lengths: RangeInclusive<u64>,
) -> Result<(), FetchError> {
    let chain = request.chain.clone();
    let mut stream = node.mesh.open_fetch(source, request);
    let deliver = |reply: FetchReply<Block>| {
        node.receive_from_link(reply.count_bytes(node.block_bytes), move |worker, now| {
            worker.handle_fetch_reply(now, fetch, reply)
        })
    };
    let mut undelivered = None;
    while !stream.is_complete() {
        let mut reply = stream.read_reply().await?;
        if let FetchReply::Blocks {
            first_index,
            blocks,
            ..
        } = &reply
        {
            for (block_index, block) in (*first_index as usize..).zip(blocks) {
                let is_valid = |&key| node.ignores_checksums || block.verify_checksum(key);
                if !valid_lengths.contains(&(block.bytes.len() as u64))
                    || !chain.get(block_index).is_some_and(is_valid)
                {
                    return Err(FetchError::Checksum { block_index });
                }
            }
        }
        if let Some(mut earlier) = undelivered.take() {
            match append_blocks(&mut earlier, &mut reply) {
                true => reply = earlier,
                false => deliver(earlier),
            }
        }
        // Slices that were read together are stored and reported as one extent.
        match stream.has_waiting_reply() && !stream.is_complete() {
            true => undelivered = Some(reply),
            false => deliver(reply),
        }
    }
    Ok(())
}

/// Moves the blocks of `later` to `earlier` if they continue it, and returns whether they do.
fn append_blocks(earlier: &mut FetchReply<Block>, later: &mut FetchReply<Block>) -> bool {
    match (earlier, later) {
        (
            FetchReply::Blocks {
                first_index,
                blocks,
                tier,
                ..
            },
            FetchReply::Blocks {
                first_index: later_index,
                blocks: later_blocks,
                tier: later_tier,
                ..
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

pub(super) fn spawn_shared_outbound(
    node: &Arc<Node<impl ProcessEngine>>,
    mut fetch: IncomingFetch,
) {
    let request = fetch.request.clone();
    let OutboundReceiver {
        id,
        mut replies,
        mut abort,
        ..
    } = node.open_outbound(|worker, now| worker.handle_fetch_request(now, request));
    let task_node = node.clone();
    let task = async move {
        let write_replies = async {
            loop {
                let mut batch = Vec::new();
                tokio::select! {
                    biased;
                    _ = replies.recv_many(&mut batch, usize::MAX) => {}
                    error = fetch.wait_until_closed() => return io::Result::Err(error),
                }
                if batch.is_empty() {
                    return Ok(());
                }
                let is_slice = |reply: &&_| matches!(reply, FetchReply::Blocks { .. });
                let slice_count = batch.iter().filter(is_slice).count();
                fetch.write_replies(batch).await?;
                task_node.apply_input(|worker, now| {
                    (0..slice_count).for_each(|_| worker.handle_outbound_flushed(now, id));
                });
            }
        };
        // An abort closes the channel of replies too, so it is checked first.
        let is_finished = tokio::select! {
            biased;
            Ok(()) = &mut abort => false,
            result = write_replies => result.is_ok(),
        };
        match is_finished && abort.try_recv().is_err() {
            true => fetch.finish(),
            false => task_node.close_outbound(id),
        }
    };
    (node.executors.control).spawn(node.stopped.clone().run_until_cancelled_owned(task));
}
