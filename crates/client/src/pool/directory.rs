//! Where values are and where they go, according to the schedulers.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kvfleet_protocol::{
    BlockRange, Chain, FetchStep, Location, NodeId, PoolKey, PoolQuery, PoolScope, ScopeAnswer,
};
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

/// An answer's delay makes a deletion seem later than it was, so an ambiguous query is repeated.
const MAX_SCOPE_QUERIES: usize = 3;

pub(super) struct RecentPut {
    pub end_time: Instant,
    pub chain: Chain,
    pub steps: Vec<FetchStep>,
    /// The salt whose deletions cover the values.
    pub salt: u64,
    /// That of the put's scope.
    pub epoch: u64,
}

/// What a scheduler knows of the deletions of one salt.
pub(super) struct ScopeState {
    pub scope: PoolScope,
    /// The scheduler has had all of them since this time, if there is any.
    deletion_time: Option<Instant>,
}

impl ScopeState {
    fn may_be_deleted_after(&self, time: Instant) -> bool {
        self.deletion_time > Some(time)
    }

    /// Returns the scope of a request that started at `start_time`.
    pub fn into_scope_since(mut self, start_time: Instant) -> PoolScope {
        if self.may_be_deleted_after(start_time) {
            // A worker refuses a put whose epoch differs from that of its log.
            self.scope.epoch = !self.scope.epoch;
        }
        self.scope
    }
}

pub(super) struct Directory {
    schedulers: Vec<Resolver>,
    location: Location,
    timeout: Duration,
    /// The rank and address of the scheduler that answered last.
    current: Mutex<Option<(usize, SocketAddr)>>,
    /// As that scheduler named it. A reload of the API keys can change it.
    tenant: Mutex<String>,
    recent_puts: Mutex<VecDeque<Arc<RecentPut>>>,
}

impl Directory {
    pub fn new(schedulers: Vec<String>, location: Location, timeout: Duration) -> Self {
        Self {
            schedulers: schedulers.into_iter().map(Resolver::new).collect(),
            location,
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

    /// Returns the holders of each key. Without a scheduler to check for deletions, there are none.
    pub async fn locate_values(
        &self,
        client: &DataClient,
        keys: &HashedKeys,
    ) -> Result<Vec<Holders>, PoolError> {
        let mut holders = vec![Holders::new(); keys.wire.len()];
        if holders.is_empty() {
            return Ok(holders);
        }
        // Newest first, each with the number of keys that it shares.
        let puts: Vec<_> = (self.recent_puts.lock().iter().rev())
            .take_while(|put| put.end_time.elapsed() < RECENT_PUT_AGE)
            .filter_map(|put| match count_shared_keys(&put.chain, &keys.chain) {
                0 => None,
                shared_count => Some((put.clone(), shared_count)),
            })
            .collect();
        let query = PoolQuery::Locate {
            chain: &keys.wire[..],
            salt: keys.salt,
            location: self.location.clone(),
        };
        let steps = match self.send_query::<Vec<_>>(client, query).await {
            Ok(answer) => answer,
            Err(error @ PoolError::Unavailable(_)) => {
                tracing::warn!(%error, "a lookup counts as a miss");
                return Ok(holders);
            }
            Err(error) => return Err(error),
        };
        // Puts come first, because the index may still name a holder that has evicted the value.
        let mut epochs = Vec::new();
        for (put, shared_count) in puts {
            // The scheduler names no worker that lacks a deletion, so only other holders need a check.
            let needs_check = !includes_holders(&steps, &put.steps, shared_count);
            if !(needs_check && self.may_be_deleted(client, &put, &mut epochs).await?) {
                add_holders(&mut holders[..shared_count], &put.steps);
            }
        }
        add_holders(&mut holders, &steps);
        Ok(holders)
    }

    /// `epochs` has the answers for earlier puts of the call, or `None` where no scheduler gave one.
    async fn may_be_deleted(
        &self,
        client: &DataClient,
        put: &RecentPut,
        epochs: &mut Vec<(u64, Option<u64>)>,
    ) -> Result<bool, PoolError> {
        if !epochs.iter().any(|(salt, _)| *salt == put.salt) {
            let epoch = match self.query_scope(client, put.salt).await {
                Err(PoolError::Unavailable(_)) => None,
                result => Some(result?.scope.epoch),
            };
            epochs.push((put.salt, epoch));
        }
        Ok(!epochs.contains(&(put.salt, Some(put.epoch))))
    }

    /// Returns the worker for each of `blocks`.
    pub async fn place_values(
        &self,
        client: &DataClient,
        keys: &HashedKeys,
        blocks: BlockRange,
        byte_count: u64,
        scope: PoolScope,
    ) -> Result<Vec<NodeId>, PoolError> {
        let mut holders = vec![Holders::new(); blocks.end as usize];
        let first_index = blocks.start as usize;
        let query = PoolQuery::Place {
            chain: &keys.wire[..],
            blocks: blocks.clone(),
            byte_count,
            scope: Some(scope),
            location: self.location.clone(),
        };
        let steps: Vec<FetchStep> = self.send_query(client, query).await?;
        if let [step] = &steps[..]
            && step.blocks.is_empty()
            && let Some(&worker) = step.sources.first()
        {
            return Err(PoolError::NotStored {
                worker,
                blocks,
                reason: "a deletion of the tenant or the salt may cover the scope".to_owned(),
            });
        }
        add_holders(&mut holders, &steps);
        let workers: Option<_> = holders[first_index..]
            .iter()
            .map(|holders| holders.first().copied())
            .collect();
        workers.ok_or_else(|| {
            PoolError::Unavailable("the scheduler has no worker for the values".to_owned())
        })
    }

    pub fn record_put(&self, put: RecentPut) {
        let mut recent_puts = self.recent_puts.lock();
        while recent_puts
            .pop_front_if(|put| put.end_time.elapsed() >= RECENT_PUT_AGE)
            .is_some()
        {}
        recent_puts.push_back(Arc::new(put));
    }

    /// Repeats the query while it leaves open whether a deletion of `salt` has followed `start_time`.
    pub async fn fetch_scope(
        &self,
        client: &DataClient,
        salt: u64,
        start_time: Instant,
    ) -> Result<ScopeState, PoolError> {
        let mut query_count = 0;
        loop {
            let age_at_query = start_time.elapsed();
            let ScopeAnswer {
                scope,
                deletion_age,
                ..
            } = self.query_scope(client, salt).await?;
            query_count += 1;
            let state = ScopeState {
                scope,
                deletion_time: deletion_age.and_then(|age| Instant::now().checked_sub(age)),
            };
            if !state.may_be_deleted_after(start_time)
                || deletion_age.is_some_and(|age| age < age_at_query)
                || query_count == MAX_SCOPE_QUERIES
            {
                return Ok(state);
            }
        }
    }

    async fn query_scope(&self, client: &DataClient, salt: u64) -> Result<ScopeAnswer, PoolError> {
        let workers = Vec::new();
        (self.send_query(client, PoolQuery::Scope { salt, workers })).await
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
                    Err(error)
                        if kvfleet_transport::is_mismatch(&error)
                            && !kvfleet_transport::is_corruption(&error) =>
                    {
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

/// Returns whether the sorted, disjoint `steps` name each holder that `put_steps` have for the first
/// `key_count` keys.
fn includes_holders(steps: &[FetchStep], put_steps: &[FetchStep], key_count: usize) -> bool {
    put_steps.iter().all(|put_step| {
        (put_step.blocks.start..put_step.blocks.end.min(key_count as u32)).all(|block| {
            let step = steps.get(steps.partition_point(|step| step.blocks.end <= block));
            step.is_some_and(|step| {
                step.blocks.contains(&block)
                    && (put_step.sources.iter()).all(|source| step.sources.contains(source))
            })
        })
    })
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use kvfleet_config::{Config, NodeOptions};
    use kvfleet_protocol::{
        CacheScope, NO_POOL_SALT, PoolAnswer, PoolRequest, PutReply, Role, derive_pool_chain,
    };
    use kvfleet_transport::{DataConnection, Endpoint, PendingPoolQuery};

    use super::*;
    use crate::{PoolClient, PoolClientOptions};

    const DELETED_SALT: u64 = 100;
    const CURRENT_EPOCH: u64 = 7;
    /// Far longer than the test, so that no result depends on its speed.
    const DELETION_AGE: Duration = Duration::from_secs(3600);
    /// The scheduler is not ready for a query about this salt's scope.
    const UNANSWERED_SALT: u64 = 101;

    fn build_step(blocks: BlockRange, port: u16) -> FetchStep {
        let worker = NodeId::from(SocketAddr::from(([127, 0, 0, 1], port)));
        FetchStep {
            blocks,
            sources: [worker].into_iter().collect(),
        }
    }

    fn answer_scope_query(salt: u64) -> Option<ScopeAnswer> {
        let is_deleted = [DELETED_SALT, CacheScope::UNKNOWN_SALT].contains(&salt);
        (salt != UNANSWERED_SALT).then(|| ScopeAnswer {
            scope: PoolScope {
                salt,
                epoch: CURRENT_EPOCH,
                position: Default::default(),
            },
            deletion_age: is_deleted.then_some(DELETION_AGE),
            lagging_workers: Vec::new(),
        })
    }

    async fn bind_endpoint() -> Endpoint {
        let options = NodeOptions {
            reloader: Default::default(),
            name: None,
            listen: Some("127.0.0.1:0".parse().unwrap()),
            advertise: None,
            zone: None,
            domain: None,
            admin_listen: "127.0.0.1:0".parse().unwrap(),
            schedulers: Vec::new(),
        };
        Endpoint::bind(&Config::default(), &options, Role::Scheduler)
            .await
            .unwrap()
    }

    /// Returns a scheduler that answers with `indexed_steps`, its directory, and its count of scope queries.
    async fn start_scheduler(indexed_steps: PoolAnswer) -> (Endpoint, Directory, Arc<AtomicUsize>) {
        let scheduler = bind_endpoint().await;
        let mut queries = scheduler.accept_pool_queries();
        let scope_query_count = Arc::new(AtomicUsize::new(0));
        let query_count = scope_query_count.clone();
        tokio::spawn(async move {
            while let Some(query) = queries.recv().await {
                match query {
                    PendingPoolQuery::Blocks(.., answer) => {
                        answer.send(indexed_steps.clone()).unwrap()
                    }
                    PendingPoolQuery::Scope(scope, _, answer) => {
                        query_count.fetch_add(1, Ordering::Relaxed);
                        answer.send(answer_scope_query(scope.salt)).unwrap()
                    }
                }
            }
        });
        let address = scheduler.get_info().id.to_address().to_string();
        let directory = Directory::new(vec![address], Location::default(), Duration::from_secs(60));
        (scheduler, directory, scope_query_count)
    }

    fn build_keys() -> HashedKeys {
        let wire = vec![PoolKey::from_bytes(b"a"), PoolKey::from_bytes(b"b")];
        HashedKeys {
            chain: derive_pool_chain("tenant", &wire),
            wire,
            salt: NO_POOL_SALT,
        }
    }

    fn build_client() -> DataClient {
        let connector = Connector::for_pool_client(None).unwrap();
        DataClient::new(connector, HandshakeRequest::Pool { api_key: None }, 1)
    }

    /// Locates two keys after `puts`, each with its salt, epoch and step. Returns the ports of the
    /// keys' holders, and the number of scope queries.
    async fn locate_after_puts(
        indexed_steps: impl Into<PoolAnswer>,
        puts: &[(u64, u64, FetchStep)],
    ) -> (Vec<Vec<u16>>, usize) {
        let (_scheduler, directory, scope_query_count) =
            start_scheduler(indexed_steps.into()).await;
        let (client, keys) = (build_client(), build_keys());
        for (salt, epoch, step) in puts.iter().cloned() {
            directory.record_put(RecentPut {
                // The put stays recent for the whole test.
                end_time: Instant::now() + DELETION_AGE,
                chain: keys.chain.clone(),
                steps: vec![step],
                salt,
                epoch,
            });
        }
        let holders = directory.locate_values(&client, &keys).await.unwrap();
        let list_ports =
            |holders: &Holders| holders.iter().map(|id| id.to_address().port()).collect();
        let ports = holders.iter().map(list_ports).collect();
        (ports, scope_query_count.load(Ordering::Relaxed))
    }

    #[tokio::test]
    async fn a_recent_put_has_no_holder_if_a_deletion_may_cover_it() {
        for (salt, epoch, is_visible) in [
            (DELETED_SALT, CURRENT_EPOCH - 1, false),
            (DELETED_SALT, CURRENT_EPOCH, true),
            (NO_POOL_SALT, CURRENT_EPOCH - 1, false),
            (NO_POOL_SALT, CURRENT_EPOCH, true),
            (UNANSWERED_SALT, CURRENT_EPOCH, false),
        ] {
            let puts = [(salt, epoch, build_step(0..2, 1))];
            let (ports, _) = locate_after_puts(Vec::new(), &puts).await;
            let expected = vec![Vec::from_iter(is_visible.then_some(1)); 2];
            assert_eq!(ports, expected, "{puts:?}");
        }
    }

    #[tokio::test]
    async fn a_put_without_a_scope_tells_its_worker_which_deletions_preceded_it() {
        let worker = bind_endpoint().await;
        let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
        worker.set_data_handler(move |incoming| {
            let DataConnection::Pool { mut connection, .. } = incoming else {
                panic!("expected a pool connection");
            };
            let sender = sender.clone();
            tokio::spawn(async move {
                let request: PoolRequest = connection.read_request(1024).await.unwrap();
                sender.send(request).unwrap();
                connection.discard_run(&[1]).await.unwrap();
                connection.queue_frame(&PutReply::Ok(())).unwrap();
                connection.flush().await.unwrap();
            });
        });
        let step = build_step(0..1, worker.get_info().id.to_address().port());
        let (scheduler, ..) = start_scheduler(Some(vec![step])).await;
        let options = PoolClientOptions {
            timeout: Duration::from_secs(60),
            ..PoolClientOptions::new([scheduler.get_info().id.to_address().to_string()])
        };
        let put_value = || PoolClient::connect(options)?.put(&["key"], 0, &[[1]]);
        tokio::task::spawn_blocking(put_value)
            .await
            .unwrap()
            .unwrap();
        let Some(PoolRequest::Put { scope, .. }) = requests.recv().await else {
            panic!("expected a put");
        };
        assert_eq!(
            scope,
            answer_scope_query(NO_POOL_SALT).map(|answer| answer.scope)
        );
    }

    #[tokio::test]
    async fn a_recent_put_has_no_holder_if_no_scheduler_answers() {
        let puts = [(DELETED_SALT, CURRENT_EPOCH - 1, build_step(0..2, 1))];
        let (ports, _) = locate_after_puts(None, &puts).await;
        assert_eq!(ports, [[0; 0]; 2]);
    }

    #[tokio::test]
    async fn a_put_is_not_stored_if_the_scheduler_places_no_block() {
        let (_scheduler, directory, _) = start_scheduler(Some(vec![build_step(0..0, 1)])).await;
        let scope = answer_scope_query(NO_POOL_SALT).unwrap().scope;
        let result = directory
            .place_values(&build_client(), &build_keys(), 0..2, 1, scope)
            .await;
        assert!(
            matches!(&result, Err(PoolError::NotStored { blocks, .. }) if *blocks == (0..2)),
            "{result:?}"
        );
    }

    #[tokio::test]
    async fn one_query_separates_the_puts_before_a_deletion_from_those_after_it() {
        let puts = [
            (DELETED_SALT, CURRENT_EPOCH - 1, build_step(0..2, 1)),
            (DELETED_SALT, CURRENT_EPOCH, build_step(0..1, 2)),
        ];
        let result = locate_after_puts(Vec::new(), &puts).await;
        assert_eq!(result, (vec![vec![2], vec![]], 1));
    }

    #[tokio::test]
    async fn a_recent_put_needs_a_query_unless_the_scheduler_names_all_of_its_holders() {
        let puts = [(DELETED_SALT, CURRENT_EPOCH - 1, build_step(0..2, 1))];
        let result = locate_after_puts(vec![build_step(0..2, 1)], &puts).await;
        assert_eq!(result, (vec![vec![1], vec![1]], 0));
        let steps = vec![build_step(0..1, 1), build_step(1..2, 2)];
        let result = locate_after_puts(steps, &puts).await;
        assert_eq!(result, (vec![vec![1], vec![2]], 1));
    }
}
