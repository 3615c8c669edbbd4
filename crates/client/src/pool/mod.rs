//! A client for programs that keep their own KV bytes in the pool. See `docs/pool-client.md`.

mod congestion;
mod directory;
mod resolver;
mod scope;
mod threads;
mod transfer;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kvfleet_protocol::{
    BlockRange, Chain, MAX_POOL_KEYS, MAX_POOL_VALUE_BYTES, NO_POOL_SALT, NodeId, PoolKey,
    derive_pool_chain,
};
use kvfleet_transport::{
    Connector, HandshakeRequest, MAX_INTERACTIVE_BYTES, deprioritize_current_thread,
};

use congestion::CongestionControl;
use directory::Directory;
pub use kvfleet_protocol::{Location, LocationName, PoolScope};
use scope::DefaultScope;
pub use scope::PoolSalt;
use threads::TransferThreads;

/// More connections than this gain nothing on any one link.
const MAX_DEFAULT_THREADS: usize = 16;

#[derive(Clone)]
pub struct PoolClientOptions {
    /// `HOST:PORT` of each scheduler, in rank order.
    pub schedulers: Vec<String>,
    /// Selects the tenant. Required if the cluster has API keys.
    pub api_key: Option<String>,
    /// A directory with the cluster's `ca.pem`. Required if the cluster uses TLS.
    pub certificate_directory: Option<PathBuf>,
    /// The zone and domain of this machine, as its nodes would have them.
    pub location: Location,
    /// The threads, and so the connections, that transfer values in parallel.
    pub thread_count: NonZeroUsize,
    /// The time for a node to answer, in addition to 100 ms for each MB that it transfers.
    pub timeout: Duration,
    /// Sends values of 64 KiB or more without copying them. It applies without TLS.
    pub zero_copy: bool,
    /// The threads for calls of more than 1 MiB yield the CPU to other threads. It is off because
    /// such calls fall to a third of their speed beside busy threads. Turn it on where small calls
    /// must stay fast beside large ones (journal/small-transfers.md).
    pub deprioritize_bulk: bool,
    /// A blocked call runs this on the caller's thread every 50 ms. If it returns true, the call
    /// ends with [`PoolError::Interrupted`].
    pub is_interrupted: Option<fn() -> bool>,
}

impl PoolClientOptions {
    pub fn new(schedulers: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            schedulers: schedulers.into_iter().map(Into::into).collect(),
            api_key: None,
            certificate_directory: None,
            location: Location::default(),
            thread_count: NonZeroUsize::new(core_count.min(MAX_DEFAULT_THREADS))
                .unwrap_or(NonZeroUsize::MIN),
            timeout: Duration::from_secs(1),
            zero_copy: true,
            deprioritize_bulk: false,
            is_interrupted: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum PoolError {
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    #[error("cannot set up the client: {0}")]
    Setup(String),
    /// A wrong API key, certificate or protocol version. A retry does not help.
    #[error("scheduler {address} rejected the client: {reason}")]
    Rejected { address: String, reason: String },
    #[error("no scheduler is available: {0}")]
    Unavailable(String),
    /// Other values of the same call may have been stored.
    #[error("worker {worker} did not store the values {blocks:?}: {reason}")]
    NotStored {
        worker: NodeId,
        blocks: BlockRange,
        reason: String,
    },
    #[error("value {index} has {value_bytes} bytes, but its buffer has {buffer_bytes}")]
    BufferTooSmall {
        index: usize,
        value_bytes: usize,
        buffer_bytes: usize,
    },
    /// Values of the call may have been stored, and its buffers have unspecified contents.
    #[error("the call was interrupted")]
    Interrupted,
}

/// Stores and reads chains of values. A value is identified by its key and all keys before it.
///
/// Calls block, and may come from several threads at once. In async code, use `spawn_blocking`.
pub struct PoolClient {
    /// For lookups and calls of few bytes, so that they wait for no large transfer.
    interactive_threads: Arc<TransferThreads>,
    bulk_threads: Arc<TransferThreads>,
    directory: Arc<Directory>,
    congestion: Arc<CongestionControl>,
    scope: Option<PoolScope>,
    default_scope: Arc<DefaultScope>,
    is_interrupted: Option<fn() -> bool>,
    timeout: Duration,
}

/// The first keys of a caller's chain, as they travel and as they are stored.
struct HashedKeys {
    wire: Vec<PoolKey>,
    chain: Chain,
    salt: u64,
}

fn count_bytes(segments: &[impl AsRef<[u8]>]) -> usize {
    segments.iter().map(|segment| segment.as_ref().len()).sum()
}

impl PoolClient {
    /// Authenticates with the first scheduler that answers.
    pub fn connect(options: PoolClientOptions) -> Result<Self, PoolError> {
        let setup_error = |error: &dyn std::fmt::Display| PoolError::Setup(format!("{error:#}"));
        let connector = Connector::for_pool_client(options.certificate_directory.as_deref())
            .map_err(|error| setup_error(&error))?;
        let handshake = HandshakeRequest::Pool {
            api_key: options.api_key,
        };
        let start_threads = |prepare_thread| {
            TransferThreads::start(
                options.thread_count.get(),
                &connector,
                &handshake,
                options.zero_copy,
                prepare_thread,
            )
            .map_err(|error| setup_error(&error))
        };
        let interactive_threads = start_threads(|| {})?;
        let bulk_threads = start_threads(match options.deprioritize_bulk {
            true => deprioritize_current_thread,
            false => || {},
        })?;
        let directory = Directory::new(options.schedulers, options.location, options.timeout);
        interactive_threads.run_call(options.is_interrupted, |threads| {
            threads.run_operation(async |_| directory.authenticate(&connector, &handshake).await)
        })?;
        Ok(Self {
            interactive_threads: interactive_threads.into(),
            bulk_threads: bulk_threads.into(),
            directory: directory.into(),
            congestion: CongestionControl::new(connector, handshake, options.timeout).into(),
            scope: None,
            default_scope: Arc::default(),
            is_interrupted: options.is_interrupted,
            timeout: options.timeout,
        })
    }

    /// Stores `values` for the keys from `first_index`. After several puts of one key, a `get`
    /// returns any one of their values, whole. Any value may be evicted at any time.
    pub fn put(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
        values: &[impl AsRef<[u8]>],
    ) -> Result<(), PoolError> {
        let values: Vec<_> = values.iter().map(|value| [value.as_ref()]).collect();
        self.put_vectored(keys, first_index, &values)
    }

    /// Like [`put`](Self::put), where each value is the concatenation of its segments.
    pub fn put_vectored<'a>(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
        values: &[impl AsRef<[&'a [u8]]>],
    ) -> Result<(), PoolError> {
        // First, because another put may open a scope after a deletion that follows `start_time`.
        let scope = (self.scope.clone()).or_else(|| self.default_scope.get_recent_scope());
        let (start_time, tenant) = (Instant::now(), self.directory.get_tenant());
        let hashed = self.hash_keys(keys, first_index, values.len())?;
        let values: Vec<_> = values.iter().map(AsRef::as_ref).collect();
        if let Some(offset) = values
            .iter()
            .position(|value| count_bytes(value) > MAX_POOL_VALUE_BYTES)
        {
            return Err(PoolError::InvalidArgument(format!(
                "values[{offset}] has {} bytes, but the limit is {MAX_POOL_VALUE_BYTES}",
                count_bytes(values[offset])
            )));
        }
        let threads = self.select_threads(values.iter().map(|value| count_bytes(value)).sum());
        let put_values = |hashed: HashedKeys, scope| {
            let result = threads.run_transfer(self.is_interrupted, values.len(), |threads| {
                self.put_values(threads, &hashed, first_index, &values, start_time, scope)
            });
            if self.scope.is_none() && matches!(result, Err(PoolError::NotStored { .. })) {
                self.default_scope.clear_scope();
            }
            result
        };
        match put_values(hashed, scope) {
            // The checksums were bound to the storage keys of the previous tenant.
            Err(PoolError::NotStored { .. }) if self.directory.get_tenant() != tenant => {
                put_values(
                    self.hash_keys(keys, first_index, values.len())?,
                    self.scope.clone(),
                )
            }
            result => result,
        }
    }

    /// Returns the number of leading `keys` whose values are cached. It is a hint: a value may be
    /// gone by the time of the [`get`](Self::get).
    pub fn lookup(&self, keys: &[impl AsRef<[u8]>]) -> Result<usize, PoolError> {
        self.look_up_from(keys, 0)
    }

    /// Like [`lookup`](Self::lookup), for the keys from `first_index`. Earlier values may be absent.
    pub fn look_up_from(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
    ) -> Result<usize, PoolError> {
        let hashed = self.hash_keys(keys, first_index, keys.len().saturating_sub(first_index))?;
        let holders = self
            .interactive_threads
            .run_call(self.is_interrupted, |threads| {
                threads.run_operation(async |client| {
                    self.directory.locate_values(client, &hashed).await
                })
            })?;
        Ok(holders[first_index..]
            .iter()
            .take_while(|holders| !holders.is_empty())
            .count())
    }

    /// Reads the values for the keys from `first_index` into `buffers`, and returns each value's
    /// length, or `None` for a miss. A value that is evicted, unreachable or fails its checksum is
    /// a miss, after which its buffer has unspecified contents.
    pub fn get(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
        buffers: &mut [impl AsMut<[u8]>],
    ) -> Result<Vec<Option<usize>>, PoolError> {
        let mut buffers: Vec<_> = (buffers.iter_mut().map(|buffer| [buffer.as_mut()])).collect();
        self.get_vectored(keys, first_index, &mut buffers)
    }

    /// Like [`get`](Self::get), where each value fills the segments of its buffer in order.
    pub fn get_vectored<'a>(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
        buffers: &mut [impl AsMut<[&'a mut [u8]]>],
    ) -> Result<Vec<Option<usize>>, PoolError> {
        let hashed = self.hash_keys(keys, first_index, buffers.len())?;
        let buffers: Vec<_> = buffers.iter_mut().map(AsMut::as_mut).collect();
        let threads = self.select_threads(buffers.iter().map(|buffer| count_bytes(buffer)).sum());
        threads.run_transfer(self.is_interrupted, buffers.len(), |threads| {
            self.get_values(threads, &hashed, first_index, buffers)
        })
    }

    fn select_threads(&self, byte_count: usize) -> &TransferThreads {
        match byte_count <= MAX_INTERACTIVE_BYTES {
            true => &self.interactive_threads,
            false => &self.bulk_threads,
        }
    }

    fn hash_keys(
        &self,
        keys: &[impl AsRef<[u8]>],
        first_index: usize,
        value_count: usize,
    ) -> Result<HashedKeys, PoolError> {
        let end = first_index.saturating_add(value_count);
        if end > keys.len().min(MAX_POOL_KEYS) {
            return Err(PoolError::InvalidArgument(format!(
                "{value_count} values from first_index {first_index} need {end} keys, but there \
                 are {} and the limit is {MAX_POOL_KEYS}",
                keys.len()
            )));
        }
        let mut wire: Vec<_> = keys[..end]
            .iter()
            .map(|key| PoolKey::from_bytes(key.as_ref()))
            .collect();
        if let (Some(first_key), Some(scope)) = (wire.first_mut(), &self.scope) {
            *first_key = first_key.bind_salt(scope.salt);
        }
        Ok(HashedKeys {
            chain: derive_pool_chain(&self.directory.get_tenant(), &wire),
            wire,
            salt: self.scope.as_ref().map_or(NO_POOL_SALT, |scope| scope.salt),
        })
    }
}
