//! Incoming connections.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::control::{ControlContext, Origin, spawn_control_task};
use crate::handshake::{Acceptor, MAX_HANDSHAKE_BYTES, Peer, is_mismatch};
use crate::handshake_rate::HandshakeRateLimiter;
use crate::mesh::FetchMesh;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Above the number of workers that reconnect to one scheduler at once.
const MAX_PENDING_HANDSHAKES: u64 = 8192;
const MAX_POOL_CONNECTIONS: u64 = 65_536;
/// Above the number of workers that one worker fetches from in a large fleet.
const MAX_FETCH_PEERS: u64 = 2048;

/// Limits on connections. Peers without the node certificate leave a quarter of the process's file
/// descriptors to the cluster.
pub(crate) struct ConnectionLimits {
    pub max_pending_handshakes: usize,
    pub max_pool_connections: usize,
    /// The shared fetch connections of a worker, and each of its pools of idle dedicated ones.
    pub max_fetch_connections: usize,
}

impl ConnectionLimits {
    pub fn from_descriptor_limit() -> io::Result<Self> {
        let (descriptor_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
        Ok(Self {
            max_pending_handshakes: (descriptor_limit / 4).min(MAX_PENDING_HANDSHAKES) as usize,
            max_pool_connections: (descriptor_limit / 2).min(MAX_POOL_CONNECTIONS) as usize,
            max_fetch_connections: (descriptor_limit / 8).min(MAX_FETCH_PEERS) as usize,
        })
    }
}

/// Handshake tasks. At the limit the oldest is aborted: refusing the newest would let idle
/// connections exclude every node.
struct PendingHandshakes {
    max_count: usize,
    next_sequence_number: u64,
    /// Each task returns its sequence number.
    tasks: JoinSet<u64>,
    abort_handles: BTreeMap<u64, AbortHandle>,
}

impl PendingHandshakes {
    fn new(max_count: usize) -> Self {
        Self {
            max_count,
            next_sequence_number: 0,
            tasks: JoinSet::new(),
            abort_handles: BTreeMap::new(),
        }
    }

    /// Returns whether another handshake was aborted.
    fn spawn_handshake(&mut self, handshake: impl Future<Output = ()> + Send + 'static) -> bool {
        while let Some(result) = self.tasks.try_join_next() {
            if let Ok(sequence_number) = result {
                self.abort_handles.remove(&sequence_number);
            }
        }
        let is_full = self.abort_handles.len() >= self.max_count;
        if is_full && let Some((_, oldest)) = self.abort_handles.pop_first() {
            oldest.abort();
        }
        let sequence_number = self.next_sequence_number;
        self.next_sequence_number += 1;
        let abort_handle = self.tasks.spawn(async move {
            handshake.await;
            sequence_number
        });
        self.abort_handles.insert(sequence_number, abort_handle);
        is_full
    }
}

/// An authenticated connection that is not a control connection. Its handshake response goes out with the
/// first flush.
pub enum DataConnection {
    Fetch(Connection),
    Pool {
        connection: Connection,
        tenant: String,
    },
}

pub(crate) struct ListenerContext {
    pub acceptor: Acceptor,
    pub control: Arc<ControlContext>,
    pub max_fetch_connections: usize,
    pub handshake_rate: Mutex<HandshakeRateLimiter>,
    pub mesh: OnceLock<Arc<FetchMesh>>,
    pub data_handler: OnceLock<Box<dyn Fn(DataConnection) + Send + Sync>>,
}

pub(crate) async fn run_listener(
    listener: TcpListener,
    shared: Arc<ListenerContext>,
    max_pending_handshakes: usize,
) {
    let mut handshakes = PendingHandshakes::new(max_pending_handshakes);
    let (mut aborted_count, mut refused_count) = (0u64, 0u64);
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // After a pause, the accept queue holds attempts that their dialers have reset. They cost no
        // handshake, and must leave the burst to the dialers that still wait.
        if !matches!(socket.take_error(), Ok(None)) {
            continue;
        }
        let ip = address.ip();
        let Some(delay) = shared
            .handshake_rate
            .lock()
            .reserve_handshake(Instant::now(), ip)
        else {
            refused_count += 1;
            if refused_count.is_power_of_two() {
                tracing::warn!(%ip, refused_count, "an address exceeds the rate limit of handshakes");
            }
            continue;
        };
        let shared = shared.clone();
        let has_aborted = handshakes.spawn_handshake(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let result = timeout(HANDSHAKE_TIMEOUT, dispatch_connection(socket, ip, &shared)).await;
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                if is_mismatch(&error) {
                    let failure_count = shared.control.metrics.handshake_failures.inc() + 1;
                    // A misconfigured peer retries forever, so the log is sampled.
                    if failure_count.is_power_of_two() {
                        tracing::warn!(%address, %error, failure_count, "refused a connection");
                    }
                }
                tracing::debug!(%address, %error, "an incoming handshake failed");
            }
        });
        aborted_count += u64::from(has_aborted);
        if has_aborted && aborted_count.is_power_of_two() {
            tracing::warn!(
                max_pending_handshakes,
                aborted_count,
                "closed the oldest pending handshake"
            );
        }
    }
}

async fn dispatch_connection(
    socket: TcpStream,
    ip: IpAddr,
    shared: &ListenerContext,
) -> io::Result<()> {
    let (mut connection, peer) = shared.acceptor.accept(socket).await?;
    match peer {
        Peer::Pool { .. } => shared.handshake_rate.lock().release_reservation(ip),
        _ => shared.handshake_rate.lock().exempt_address(ip),
    }
    let data_connection = match peer {
        Peer::Control(node) => {
            // The dialer confirms, so an attempt that it abandoned in the accept queue of a paused
            // node cannot replace its current connection.
            connection.flush().await?;
            connection.read_frame::<()>(MAX_HANDSHAKE_BYTES).await?;
            spawn_control_task(&shared.control, connection, node, Origin::Accepted)?;
            return Ok(());
        }
        Peer::SharedFetch(node, location) => {
            if let Some(mesh) = shared.mesh.get() {
                mesh.add_connection(connection, node, &location);
            }
            return Ok(());
        }
        Peer::Fetch => DataConnection::Fetch(connection),
        Peer::Pool { tenant } => DataConnection::Pool { connection, tenant },
    };
    if let Some(handler) = shared.data_handler.get() {
        handler(data_connection);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn the_limit_aborts_the_oldest_handshake_and_counts_no_finished_one() {
        let mut handshakes = PendingHandshakes::new(2);
        let (oldest_sender, oldest_receiver) = oneshot::channel::<()>();
        assert!(!handshakes.spawn_handshake(async { drop(oldest_receiver.await) }));
        for _ in 0..3 {
            let (sender, receiver) = oneshot::channel::<()>();
            assert!(!handshakes.spawn_handshake(async { drop(sender) }));
            receiver.await.unwrap_err();
        }
        let (newer_sender, newer_receiver) = oneshot::channel::<()>();
        assert!(!handshakes.spawn_handshake(async { drop(newer_receiver.await) }));
        assert!(!oldest_sender.is_closed());

        let (sender, receiver) = oneshot::channel::<()>();
        assert!(handshakes.spawn_handshake(async { drop(sender) }));
        receiver.await.unwrap_err();
        assert!(oldest_sender.is_closed() && !newer_sender.is_closed());
    }
}
