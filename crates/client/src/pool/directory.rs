//! Where values are and where they go, according to the schedulers.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kvfleet_protocol::{BlockRange, Chain, FetchStep, NodeId, PoolKey, PoolQuery, ScopeAnswer};
use kvfleet_transport::{Connector, DataClient, HandshakeRequest};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use tokio::time::timeout;

use super::resolver::Resolver;
use super::{HashedKeys, PoolError};

/// A put reaches the schedulers with the worker's next report. Until then the client remembers it,
/// so that it reads its own writes.
const RECENT_PUT_AGE: Duration = Duration::from_secs(1);

/// The system's resolver waits 5 s for a name server before it asks the next one.
const FIRST_RESOLUTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The workers that hold one value, best first.
pub(super) type Holders = SmallVec<[NodeId; 2]>;

struct RecentPut {
    time: Instant,
    chain: Chain,
    steps: Vec<FetchStep>,
}

pub(super) struct Directory {
    schedulers: Vec<Resolver>,
    timeout: Duration,
    /// The rank and address of the scheduler that answered last.
    current: Mutex<Option<(usize, SocketAddr)>>,
    /// As that scheduler named it. A reload of the API keys can change it.
    tenant: Mutex<String>,
    recent_puts: Mutex<VecDeque<RecentPut>>,
}

impl Directory {
    pub fn new(schedulers: Vec<String>, timeout: Duration) -> Self {
        Self {
            schedulers: schedulers.into_iter().map(Resolver::new).collect(),
            timeout,
            current: Mutex::default(),
            tenant: Mutex::default(),
            recent_puts: Mutex::default(),
        }
    }

    pub fn get_tenant(&self) -> String {
        self.tenant.lock().clone()
    }

    pub async fn authenticate(
        &self,
        connector: &Connector,
        handshake: &HandshakeRequest,
    ) -> Result<(), PoolError> {
        let call = async |address| {
            let response = connector
                .connect(address, handshake)
                .await?
                .read_handshake_response()
                .await?;
            *self.tenant.lock() = (response.tenant)
                .ok_or_else(|| io::Error::other("the response names no tenant"))?;
            Ok(())
        };
        let result = self.call_scheduler(&call).await;
        // A new client has no earlier addresses, so with a slow name server it could never connect.
        let resolutions = (self.schedulers.iter()).filter(|resolver| resolver.has_timed_out());
        let resolutions =
            resolutions.map(|resolver| resolver.wait_for_addresses(FIRST_RESOLUTION_TIMEOUT));
        if result.is_err() && join_all(resolutions).await.iter().any(Result::is_ok) {
            return self.call_scheduler(&call).await;
        }
        result
    }

    /// Returns the holders of each key. Without a scheduler, only recent puts have any.
    pub async fn locate_values(
        &self,
        client: &DataClient,
        keys: &HashedKeys,
    ) -> Result<Vec<Holders>, PoolError> {
        let mut holders = vec![Holders::new(); keys.wire.len()];
        if holders.is_empty() {
            return Ok(holders);
        }
        // Puts come first, because the index may still name a holder that has evicted the value.
        for put in self
            .recent_puts
            .lock()
            .iter()
            .rev()
            .take_while(|put| put.time.elapsed() < RECENT_PUT_AGE)
        {
            let shared_count = count_shared_keys(&put.chain, &keys.chain);
            add_holders(&mut holders[..shared_count], &put.steps);
        }
        match self
            .send_query::<Vec<_>>(
                client,
                PoolQuery::Locate {
                    chain: &keys.wire,
                    salt: keys.salt,
                },
            )
            .await
        {
            Ok(steps) => add_holders(&mut holders, &steps),
            Err(error @ PoolError::Unavailable(_)) => {
                tracing::warn!(%error, "a lookup counts as a miss")
            }
            Err(error) => return Err(error),
        }
        Ok(holders)
    }

    /// Returns the worker for each of `blocks`.
    pub async fn place_values(
        &self,
        client: &DataClient,
        keys: &HashedKeys,
        blocks: BlockRange,
        byte_count: u64,
    ) -> Result<Vec<NodeId>, PoolError> {
        let mut holders = vec![Holders::new(); blocks.end as usize];
        let first_index = blocks.start as usize;
        let query = PoolQuery::Place {
            chain: &keys.wire[..],
            blocks,
            byte_count,
        };
        let steps: Vec<_> = self.send_query(client, query).await?;
        add_holders(&mut holders, &steps);
        let workers: Option<_> = holders[first_index..]
            .iter()
            .map(|holders| holders.first().copied())
            .collect();
        workers.ok_or_else(|| {
            PoolError::Unavailable("the scheduler has no worker for the values".to_owned())
        })
    }

    pub fn record_put(&self, chain: &Chain, steps: Vec<FetchStep>) {
        let mut recent_puts = self.recent_puts.lock();
        let time = Instant::now();
        while recent_puts
            .pop_front_if(|put| time - put.time >= RECENT_PUT_AGE)
            .is_some()
        {}
        recent_puts.push_back(RecentPut {
            time,
            chain: chain.clone(),
            steps,
        });
    }

    pub async fn fetch_scope(
        &self,
        client: &DataClient,
        salt: u64,
    ) -> Result<ScopeAnswer, PoolError> {
        self.send_query(client, PoolQuery::Scope { salt }).await
    }

    async fn send_query<T: DeserializeOwned>(
        &self,
        client: &DataClient,
        query: PoolQuery<&[PoolKey]>,
    ) -> Result<T, PoolError> {
        self.call_scheduler(async |address| {
            let (connection, answer): (_, Option<T>) =
                client.exchange(address.into(), &query).await?;
            if let Some(tenant) = &connection.tenant {
                self.tenant.lock().clone_from(tenant);
            }
            client.release(address.into(), connection);
            answer.ok_or_else(|| io::Error::other("it is not ready"))
        })
        .await
    }

    /// Tries the current scheduler, then every address of every scheduler, that one last. One
    /// scheduler may reject the client during a rolling restart, so a rejection fails over too.
    async fn call_scheduler<T>(
        &self,
        call: impl AsyncFn(SocketAddr) -> io::Result<T>,
    ) -> Result<T, PoolError> {
        let call = async |address| timeout(self.timeout, call(address)).await?;
        let mut first_rank = 0;
        let current = *self.current.lock();
        if let Some((rank, address)) = current {
            match call(address).await {
                Ok(result) => return Ok(result),
                Err(_) => first_rank = rank + 1,
            }
        }
        let mut failures = Vec::new();
        let mut rejection = None;
        for rank in (first_rank..self.schedulers.len()).chain(0..first_rank) {
            let name = &self.schedulers[rank].name;
            let addresses = self.schedulers[rank]
                .resolve_name(self.timeout)
                .await
                .map_err(|error| failures.push(format!("{name}: {error}")));
            for address in addresses.into_iter().flatten() {
                match call(address).await {
                    Ok(result) => {
                        *self.current.lock() = Some((rank, address));
                        return Ok(result);
                    }
                    Err(error) if kvfleet_transport::is_mismatch(&error) => {
                        rejection.get_or_insert(PoolError::Rejected {
                            address: name.clone(),
                            reason: error.to_string(),
                        });
                    }
                    Err(error) => failures.push(format!("{name}: {error}")),
                }
            }
        }
        if let Some(rejection) = rejection {
            return Err(rejection);
        }
        Err(match failures.is_empty() {
            true => PoolError::InvalidArgument("options.schedulers is empty".to_owned()),
            false => PoolError::Unavailable(failures.join("; ")),
        })
    }
}

/// Equal keys imply equal earlier keys, so the first keys decide most comparisons.
fn count_shared_keys(left: &Chain, right: &Chain) -> usize {
    left.iter()
        .zip(right.iter())
        .take_while(|(left, right)| left == right)
        .count()
}

fn add_holders(holders: &mut [Holders], steps: &[FetchStep]) {
    for step in steps {
        for holders in holders
            .iter_mut()
            .take(step.blocks.end as usize)
            .skip(step.blocks.start as usize)
        {
            for source in &step.sources {
                if !holders.contains(source) {
                    holders.push(*source);
                }
            }
        }
    }
}
