//! Incoming data connections: other workers' fetches of large blocks, and pool clients' gets and puts.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    Block, CacheScope, Chain, FetchReply, FetchRequest, MAX_FRAME_BYTES, MAX_POOL_FRAME_BYTES,
    MAX_POOL_VALUE_BYTES, NO_POOL_SALT, PoolRequest, PoolScope, PutReply,
};
use kvfleet_transport::{
    Connection, DataConnection, MAX_INTERACTIVE_BYTES, MIN_SLOT_BYTES, derive_requested_chain,
};
use tokio::sync::{mpsc, oneshot};

use super::engine::ProcessEngine;
use super::executors::TransferClass;
use super::memory::balance_memory;
use super::node::{Node, OutboundReceiver};
use super::stall::fail_on_stall;
use crate::OutboundId;

/// A put's bytes must arrive within this time plus their time at the minimum rate, because they
/// hold a reservation of DRAM.
const PUT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PUT_BYTES_PER_SECOND: f64 = 1e7;

/// Asks for a connection's task to continue on a bulk thread, which answers when it has the task.
/// It stays there, because readers have other connections for small requests. `None` once it has.
struct BulkMigration(Option<oneshot::Sender<oneshot::Sender<()>>>);

impl BulkMigration {
    /// `byte_count` is what the current request is known to transfer.
    async fn migrate_if_large(
        &mut self,
        connection: &mut Connection,
        byte_count: usize,
    ) -> io::Result<()> {
        if let Some(request) = self.0.take_if(|_| byte_count > MAX_INTERACTIVE_BYTES) {
            let (sender, migrated) = oneshot::channel();
            let _ = request.send(sender);
            migrated.await.map_err(io::Error::other)?;
            connection.move_to_current_runtime()?;
        }
        Ok(())
    }
}

/// An outbound stream that the state machine has not finished.
struct OpenOutbound {
    id: OutboundId,
    /// For each `Blocks` reply that does not count as flushed yet, oldest first: the blocks from
    /// whose memory the kernel sends it, or none if it was copied.
    unconfirmed: VecDeque<Vec<Block>>,
}

pub(super) fn spawn_connection_task(
    node: &Arc<Node<impl ProcessEngine>>,
    incoming: DataConnection,
) {
    let (mut connection, tenant) = match incoming {
        DataConnection::Fetch(connection) => (connection, None),
        DataConnection::Pool { connection, tenant } => (connection, Some(tenant)),
    };
    let (migration_sender, migration_request) = oneshot::channel();
    let task_node = node.clone();
    let task = async move {
        let mut open_outbound = None;
        connection.set_zero_copy(task_node.is_zero_copy);
        let requests = async {
            connection.move_to_current_runtime()?;
            serve_requests(
                &task_node,
                &mut connection,
                tenant.as_deref(),
                &mut open_outbound,
                &mut BulkMigration(Some(migration_sender)),
            )
            .await
        };
        if let Err(error) = requests.await {
            match error.kind() {
                io::ErrorKind::InvalidData => tracing::warn!(%error, "invalid data request"),
                _ => tracing::trace!(%error, "a data connection ended"),
            }
        }
        // The reader is disconnected first, and its blocks are unpinned after.
        if let Some(OpenOutbound {
            id: outbound,
            unconfirmed,
        }) = open_outbound
        {
            connection.abort();
            for block in unconfirmed.into_iter().flatten() {
                task_node.memory.retire_block(&block);
            }
            task_node.close_outbound(outbound);
        }
    };
    let task = node.stopped.clone().run_until_cancelled_owned(task);
    let (mut task, task_node) = (Box::pin(task), node.clone());
    node.executors
        .spawn_transfer(TransferClass::Interactive, async move {
            tokio::select! {
                _ = &mut task => {}
                Ok(migrated) = migration_request => {
                    task_node.executors.spawn_transfer(TransferClass::Bulk, async move {
                        let _ = migrated.send(());
                        task.await
                    });
                }
            }
        });
}

/// Answers requests until an error, which leaves an unfinished stream in `open_outbound`.
async fn serve_requests(
    node: &Arc<Node<impl ProcessEngine>>,
    connection: &mut Connection,
    tenant: Option<&str>,
    open_outbound: &mut Option<OpenOutbound>,
    migration: &mut BulkMigration,
) -> io::Result<()> {
    loop {
        let receiver = match tenant {
            None => {
                let request = connection.read_request(MAX_FRAME_BYTES).await?;
                node.open_outbound(|worker, now| worker.handle_fetch_request(now, request))
            }
            Some(tenant) => match connection.read_request(MAX_POOL_FRAME_BYTES).await? {
                PoolRequest::Get { keys, first_index } => {
                    let blocks = first_index..keys.len() as u32;
                    let chain = derive_requested_chain(tenant, &keys, blocks.len())?;
                    let request = FetchRequest {
                        chain,
                        blocks,
                        due_after: Some(Duration::ZERO),
                        ..FetchRequest::default()
                    };
                    node.open_outbound(|worker, now| worker.handle_get(now, request))
                }
                PoolRequest::Put {
                    keys,
                    lengths,
                    scope,
                } => {
                    let chain = derive_requested_chain(tenant, &keys, lengths.len())?;
                    let byte_count = lengths.iter().map(|&length| length as usize).sum();
                    migration.migrate_if_large(connection, byte_count).await?;
                    let reply =
                        receive_put(node, connection, tenant, scope, chain, lengths, byte_count)
                            .await?;
                    connection.queue_frame(&reply)?;
                    continue;
                }
            },
        };
        let OutboundReceiver {
            id,
            replies,
            send_limit,
            mut abort,
        } = receiver;
        connection.set_send_limit(send_limit);
        let outbound = open_outbound.insert(OpenOutbound {
            id,
            unconfirmed: VecDeque::new(),
        });
        let transfer = write_replies(
            node,
            connection,
            outbound,
            replies,
            migration,
            tenant.is_some(),
        );
        let is_aborted = tokio::select! {
            biased;
            result = transfer => result.map(|()| false)?,
            Ok(()) = &mut abort => true,
        };
        // An abort closes the channel of replies too.
        if is_aborted || abort.try_recv().is_ok() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        *open_outbound = None;
    }
}

async fn write_replies(
    node: &Arc<Node<impl ProcessEngine>>,
    connection: &mut Connection,
    outbound: &mut OpenOutbound,
    mut replies: mpsc::UnboundedReceiver<FetchReply<Block>>,
    migration: &mut BulkMigration,
    is_pool_client: bool,
) -> io::Result<()> {
    let (mut byte_count, mut has_next_request) = (0, false);
    loop {
        tokio::select! {
            biased;
            reply = replies.recv() => {
                let Some(reply) = reply else { return Ok(()) };
                if let FetchReply::Blocks { blocks, .. } = &reply {
                    byte_count += blocks.iter().map(|block| block.bytes.len()).sum::<usize>();
                    migration.migrate_if_large(connection, byte_count).await?;
                    // Recorded before the write, which an abort may interrupt.
                    let is_referenced = connection.needs_confirmation(&reply);
                    outbound.unconfirmed.push_back(if is_referenced { blocks.clone() } else { Vec::new() });
                }
                let write = async {
                    connection.write_reply(&reply).await?;
                    if replies.is_empty() {
                        connection.flush().await?;
                    }
                    Ok(())
                };
                wait_for_reader(is_pool_client, write).await?;
            }
            // This also notices a reader that closes while it waits.
            result = read_input(connection, outbound, is_pool_client), if !has_next_request => {
                result?;
                match outbound.unconfirmed.front_mut() {
                    Some(blocks) => blocks.clear(),
                    // The last reply can leave before the state machine has ended the stream.
                    None => has_next_request = true,
                }
            }
        }
        while outbound
            .unconfirmed
            .pop_front_if(|blocks| blocks.is_empty())
            .is_some()
        {
            node.apply_input(|worker, now| worker.handle_outbound_flushed(now, outbound.id));
        }
    }
}

/// Reads a confirmation if one is due, and otherwise leaves the input unread. Cancel safe.
async fn read_input(
    connection: &mut Connection,
    outbound: &OpenOutbound,
    is_pool_client: bool,
) -> io::Result<()> {
    match outbound.unconfirmed.is_empty() {
        true => connection.wait_for_input().await,
        false => wait_for_reader(is_pool_client, connection.read_confirmation()).await,
    }
}

/// Another worker may pause its stream for a more urgent one, so only the state machine times it out.
async fn wait_for_reader(
    is_pool_client: bool,
    transfer: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    match is_pool_client {
        true => fail_on_stall(transfer).await,
        false => transfer.await,
    }
}

/// Reads the run of the last `lengths.len()` blocks of `chain` and stores it.
async fn receive_put(
    node: &Arc<Node<impl ProcessEngine>>,
    connection: &mut Connection,
    tenant: &str,
    request_scope: Option<PoolScope>,
    chain: Chain,
    lengths: Vec<u32>,
    byte_count: usize,
) -> io::Result<PutReply> {
    if byte_count > MAX_POOL_VALUE_BYTES {
        let message =
            format!("a put of {byte_count} bytes exceeds the limit of {MAX_POOL_VALUE_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let timeout =
        PUT_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_PUT_BYTES_PER_SECOND);
    let salt = (request_scope.as_ref()).map_or(NO_POOL_SALT, |scope| scope.salt);
    let scope = CacheScope {
        salt,
        ..CacheScope::new(tenant, None)
    };
    let put = match node.apply_input(|worker, now| worker.begin_put(now, scope, byte_count as u64))
    {
        Ok(put) => put.with_request_scope(request_scope),
        Err(error) => {
            tokio::time::timeout(timeout, fail_on_stall(connection.discard_run(&lengths)))
                .await??;
            return Ok(Err(error.to_string()));
        }
    };
    let first_index = chain.len() - lengths.len();
    let run = connection.read_blocks(&chain[first_index..], &lengths, &node.memory, |_| {});
    let result = tokio::time::timeout(timeout, fail_on_stall(run))
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()));
    if lengths
        .iter()
        .any(|&length| (length as usize) < MIN_SLOT_BYTES)
    {
        balance_memory(node);
    }
    node.apply_input(|worker, now| match result {
        Ok((blocks, None)) => {
            let result = worker.handle_put(now, put, &chain, first_index as u32, blocks);
            Ok(result.map_err(|error| error.to_string()))
        }
        failure => {
            worker.cancel_put(put);
            failure.map(|_| Err("a value failed its checksum at the worker".to_owned()))
        }
    })
}
