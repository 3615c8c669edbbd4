//! A scheduler's side of pool clients' connections.

use std::io;

use kvfleet_protocol::{
    CacheScope, Chain, MAX_POOL_FRAME_BYTES, MAX_POOL_KEYS, NodeId, PoolAnswer, PoolKey, PoolQuery,
    ScopeAnswer, TenantId, derive_pool_chain,
};
use tokio::sync::{mpsc, oneshot};

use crate::connection::Connection;
use crate::endpoint::Endpoint;
use crate::listener::DataConnection;

const QUERY_QUEUE_CAPACITY: usize = 256;

/// A valid query with derived keys, and the channel for its answer.
pub enum PendingPoolQuery {
    Blocks(TenantId, PoolQuery, oneshot::Sender<PoolAnswer>),
    Scope(
        CacheScope,
        Vec<NodeId>,
        oneshot::Sender<Option<ScopeAnswer>>,
    ),
}

impl Endpoint {
    /// Accepts pool clients and returns their queries. It sets the data handler.
    pub fn accept_pool_queries(&self) -> mpsc::Receiver<PendingPoolQuery> {
        let (sender, receiver) = mpsc::channel(QUERY_QUEUE_CAPACITY);
        self.set_data_handler(move |connection| {
            if let DataConnection::Pool { connection, tenant } = connection {
                tokio::spawn(forward_queries(connection, tenant, sender.clone()));
            }
        });
        receiver
    }
}

/// Returns the storage keys for a pool client's request about the last `block_count` of `keys`.
pub fn derive_requested_chain(
    tenant: &str,
    keys: &[PoolKey],
    block_count: usize,
) -> io::Result<Chain> {
    if keys.len() > MAX_POOL_KEYS || !(1..=keys.len()).contains(&block_count) {
        let message = format!(
            "a pool request names {block_count} blocks of {} keys; the limit is {MAX_POOL_KEYS} keys",
            keys.len()
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(derive_pool_chain(tenant, keys))
}

async fn forward_queries(
    mut connection: Connection,
    tenant: String,
    queries: mpsc::Sender<PendingPoolQuery>,
) -> io::Result<()> {
    loop {
        let query: PoolQuery<Vec<PoolKey>> = connection.read_request(MAX_POOL_FRAME_BYTES).await?;
        let query = match query {
            PoolQuery::Locate {
                chain,
                salt,
                location,
            } => PoolQuery::Locate {
                location,
                salt,
                chain: derive_requested_chain(&tenant, &chain, chain.len())?,
            },
            PoolQuery::Place {
                chain,
                blocks,
                byte_count,
                scope,
                location,
            } => {
                let keys = chain.get(..blocks.end as usize).unwrap_or_default();
                PoolQuery::Place {
                    chain: derive_requested_chain(&tenant, keys, blocks.len())?,
                    blocks,
                    byte_count,
                    scope,
                    location,
                }
            }
            PoolQuery::Scope { salt, workers } => {
                if workers.len() > MAX_POOL_KEYS {
                    let message = format!(
                        "a scope query names {} workers; the limit is {MAX_POOL_KEYS}",
                        workers.len()
                    );
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
                let scope = CacheScope {
                    salt,
                    ..CacheScope::new(&tenant, None)
                };
                let answer = request_answer(&queries, |sender| {
                    PendingPoolQuery::Scope(scope, workers, sender)
                });
                connection.queue_frame(&answer.await?)?;
                continue;
            }
        };
        let answer = request_answer(&queries, |sender| {
            PendingPoolQuery::Blocks(TenantId::from_name(&tenant), query, sender)
        });
        connection.queue_frame(&answer.await?)?;
    }
}

async fn request_answer<T>(
    queries: &mpsc::Sender<PendingPoolQuery>,
    build_query: impl FnOnce(oneshot::Sender<T>) -> PendingPoolQuery,
) -> io::Result<T> {
    let (sender, answer) = oneshot::channel();
    (queries.send(build_query(sender)).await).map_err(io::Error::other)?;
    answer.await.map_err(io::Error::other)
}
