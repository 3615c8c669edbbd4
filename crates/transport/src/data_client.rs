//! The dialing side of fetch and pool connections, with a bounded pool of idle ones.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, ThreadId};
use std::time::Instant;

use kvfleet_protocol::{BlockKey, Location, MAX_FRAME_BYTES, NodeId};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::buffer::BufferPool;
use crate::connection::{Connection, FETCH_REQUEST_TIMEOUT, POOL_REQUEST_TIMEOUT};
use crate::handshake::{Connector, HandshakeRequest};
use crate::idle_connections::select_excess_remote;

/// The memory that stays allocated for the ciphertext of puts, if they have needed that much.
const RETAINED_CIPHERTEXT_BYTES: usize = 64 << 20;
/// The descriptors just below the limit that idle connections leave free, however few those are.
const MIN_FREE_DESCRIPTORS: u64 = 32;

/// Of all clients, because they share the process's descriptor limit.
static IDLE_CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts one connection in [`IDLE_CONNECTION_COUNT`] until it is dropped.
struct IdleCountGuard;

impl IdleCountGuard {
    fn new() -> Self {
        IDLE_CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed);
        Self
    }
}

impl Drop for IdleCountGuard {
    fn drop(&mut self) {
        IDLE_CONNECTION_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

struct IdleConnection {
    peer: NodeId,
    since: Instant,
    /// The thread whose runtime polls the socket.
    thread: ThreadId,
    connection: Connection,
    _count_guard: IdleCountGuard,
}

pub struct DataClient {
    connector: Connector,
    handshake: HandshakeRequest,
    max_idle_connections: usize,
    /// That of a worker, which keeps few connections to other domains.
    location: Option<Location>,
    is_zero_copy: bool,
    ciphertext_pool: BufferPool,
    /// Oldest first.
    idle: Mutex<VecDeque<IdleConnection>>,
}

impl DataClient {
    pub fn new(
        connector: Connector,
        handshake: HandshakeRequest,
        max_idle_connections: usize,
    ) -> Self {
        Self {
            connector,
            handshake,
            max_idle_connections,
            location: None,
            is_zero_copy: false,
            ciphertext_pool: BufferPool::new(RETAINED_CIPHERTEXT_BYTES),
            idle: Mutex::default(),
        }
    }

    pub(crate) fn with_location(self, location: Location) -> Self {
        Self {
            location: Some(location),
            ..self
        }
    }

    /// Makes [`Self::exchange_with`] send values from the caller's memory where it can.
    pub fn with_zero_copy(self, is_zero_copy: bool) -> Self {
        Self {
            is_zero_copy,
            ..self
        }
    }

    /// Sends `request`, and returns the connection and the first frame of the answer.
    pub async fn exchange<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &(impl Serialize + Sync),
    ) -> io::Result<(Connection, T)> {
        self.exchange_with(peer, request, &[], &[]).await
    }

    /// Like [`Self::exchange`], with a run of `values` after `request`. The request must be
    /// idempotent: if an idle connection turns out to be dead, it is repeated on a new one.
    pub async fn exchange_with<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &(impl Serialize + Sync),
        keys: &[BlockKey],
        values: &[&[&[u8]]],
    ) -> io::Result<(Connection, T)> {
        let mut idle_connection = self.take_idle(peer);
        loop {
            let is_new = idle_connection.is_none();
            let mut connection = match idle_connection.take() {
                Some(connection) => connection,
                None => {
                    self.connector
                        .connect(peer.to_address(), &self.handshake)
                        .await?
                }
            };
            connection.set_zero_copy(self.is_zero_copy);
            let exchange = async {
                connection.queue_frame(request)?;
                let _ciphertext = connection
                    .write_values(keys, values, &self.ciphertext_pool)
                    .await?;
                connection.flush().await?;
                if is_new {
                    let response = connection.read_handshake_response().await?;
                    connection.tenant = response.tenant;
                    connection.is_remote =
                        (self.location.as_ref()).is_some_and(|own| *own != response.node.location);
                }
                connection.read_frame(MAX_FRAME_BYTES).await
            };
            match exchange.await {
                Ok(frame) => return Ok((connection, frame)),
                Err(error) if is_new => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// Keeps a connection whose request was answered in full.
    pub fn release(&self, peer: NodeId, mut connection: Connection) {
        if connection.stream.is_near_key_limit() || connection.wipe_tls_input().is_err() {
            return;
        }
        connection.release_read_buffer();
        let mut idle = self.idle.lock();
        if !idle.is_empty() && has_scarce_descriptor(&connection) {
            return;
        }
        let evicted = (idle.len() >= self.max_idle_connections).then(|| idle.pop_front());
        idle.push_back(IdleConnection {
            peer,
            since: Instant::now(),
            thread: thread::current().id(),
            connection,
            _count_guard: IdleCountGuard::new(),
        });
        drop((idle, evicted));
    }

    fn take_idle(&self, peer: NodeId) -> Option<Connection> {
        let mut idle = self.lock_unexpired();
        let index = idle.iter().rposition(|entry| entry.peer == peer)?;
        let mut entry = idle.remove(index)?;
        drop(idle);
        if entry.thread != thread::current().id() {
            entry.connection.move_to_current_runtime().ok()?;
        }
        Some(entry.connection)
    }

    fn lock_unexpired(&self) -> MutexGuard<'_, VecDeque<IdleConnection>> {
        let mut idle = self.idle.lock();
        let now = Instant::now();
        // Well below the listening side's timeout, so that reuse does not race with the close.
        let max_idle_age = match self.handshake {
            HandshakeRequest::Pool { .. } => POOL_REQUEST_TIMEOUT / 2,
            _ => FETCH_REQUEST_TIMEOUT / 2,
        };
        while idle
            .pop_front_if(|entry| now - entry.since > max_idle_age)
            .is_some()
        {}
        let remote = (idle.iter().enumerate()).filter(|(_, entry)| entry.connection.is_remote);
        let mut excess_indices = select_excess_remote(
            remote
                .map(|(index, entry)| (now - entry.since, index))
                .collect(),
        );
        excess_indices.sort_unstable();
        for index in excess_indices.into_iter().rev() {
            idle.remove(index);
        }
        idle
    }
}

/// Returns whether the descriptor is in the last quarter of the process's limit, and idle connections
/// already take about as many as remain for the application. The kernel assigns the lowest free
/// number, so those that remain are the ones above it.
fn has_scarce_descriptor(connection: &Connection) -> bool {
    let descriptor = connection.stream.get_socket().as_raw_fd() as u64;
    let reserved_count = MIN_FREE_DESCRIPTORS + IDLE_CONNECTION_COUNT.load(Ordering::Relaxed);
    getrlimit(Resource::RLIMIT_NOFILE)
        .is_ok_and(|(limit, _)| descriptor >= limit - reserved_count.min(limit / 4))
}
