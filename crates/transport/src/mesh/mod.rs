//! At most one connection for each pair of workers, which their fetches of small blocks share
//! in both directions (journal/fetch-connections.md).

mod streams;
mod task;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kvfleet_protocol::{FlowMessage, Location, NodeId, NodeInfo, RedialSchedule};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;
use crate::handshake::{Connector, HandshakeRequest};
use crate::idle_connections::{MIN_IDLE_TIME, select_excess, select_excess_remote};
pub use streams::{IncomingFetch, OutgoingFetch};
use task::{Command, ConnectionTask, ConnectionUsage};

/// The time between two connections that are opened ahead of their use.
const PRECONNECT_INTERVAL: Duration = Duration::from_millis(20);

type CommandSender = mpsc::UnboundedSender<Command>;

struct PeerEntry {
    commands: CommandSender,
    usage: Arc<Mutex<ConnectionUsage>>,
}

pub struct FetchMesh {
    connector: Connector,
    node: NodeInfo,
    max_peer_count: usize,
    /// The connection that this worker's fetches from each peer use, whichever side dialed it.
    peers: Mutex<FxHashMap<NodeId, PeerEntry>>,
    /// This node's advertised address leads to it. Until then, peers get no connection to fetch
    /// over, which would hide a wrong address from them.
    is_address_verified: AtomicBool,
    next_stream_id: AtomicU64,
    fetch_handler: OnceLock<Box<dyn Fn(IncomingFetch) + Send + Sync>>,
    flow_handler: OnceLock<Box<dyn Fn(FlowMessage) + Send + Sync>>,
    preconnect_queue: mpsc::UnboundedSender<Vec<NodeId>>,
    connection_count: Gauge,
    runtime: Handle,
    closed: CancellationToken,
}

impl FetchMesh {
    /// Its tasks run on the current runtime until [`Self::close`]. It keeps at most `max_peer_count`
    /// idle connections within its domain.
    pub(crate) fn start(
        connector: Connector,
        node: NodeInfo,
        max_peer_count: usize,
        connection_count: Gauge,
    ) -> Arc<Self> {
        let (preconnect_queue, peer_lists) = mpsc::unbounded_channel();
        let mesh = Arc::new(Self {
            connector,
            node,
            max_peer_count,
            peers: Mutex::default(),
            is_address_verified: AtomicBool::new(false),
            next_stream_id: AtomicU64::new(0),
            fetch_handler: OnceLock::new(),
            flow_handler: OnceLock::new(),
            preconnect_queue,
            connection_count,
            runtime: Handle::current(),
            closed: CancellationToken::new(),
        });
        mesh.spawn_task(mesh.clone().run_preconnects(peer_lists));
        mesh.spawn_task(mesh.clone().close_excess_connections());
        mesh
    }

    /// Passes the peers' fetches to `handler`, which must not block. Later calls have no effect.
    pub fn set_fetch_handler(&self, handler: impl Fn(IncomingFetch) + Send + Sync + 'static) {
        let _ = self.fetch_handler.set(Box::new(handler));
    }

    /// Like [`Self::set_fetch_handler`], for the peers' flow messages.
    pub fn set_flow_handler(&self, handler: impl Fn(FlowMessage) + Send + Sync + 'static) {
        let _ = self.flow_handler.set(Box::new(handler));
    }

    /// The message is lost if the connection fails.
    pub fn send_flow_message(self: &Arc<Self>, peer: NodeId, message: FlowMessage) {
        let commands = (self.find_connection(peer)).unwrap_or_else(|| self.dial_peer(peer));
        let _ = commands.send(Command::Flow(message));
    }

    /// Connects to `peers` one by one, so that later fetches need no handshake.
    pub fn preconnect_peers(&self, peers: Vec<NodeId>) {
        let _ = self.preconnect_queue.send(peers);
    }

    pub fn close(&self) {
        self.closed.cancel();
    }

    /// Takes over an accepted connection. `peer` is present if this side may fetch over it too.
    pub(crate) fn add_connection(
        self: &Arc<Self>,
        connection: Connection,
        peer: Option<NodeId>,
        location: &Location,
    ) {
        let (commands, receiver) = mpsc::unbounded_channel();
        let usage = Arc::default();
        if let Some(peer) = peer
            && self.find_connection(peer).is_none()
        {
            self.register_connection(peer, &commands, &usage);
        }
        let task = ConnectionTask::new(self.clone(), connection, commands, receiver, usage);
        task.record_location(location);
        self.spawn_connection_task(peer, task.run());
    }

    fn find_connection(&self, peer: NodeId) -> Option<CommandSender> {
        let peers = self.peers.lock();
        let entry = (peers.get(&peer)).filter(|entry| !entry.commands.is_closed())?;
        Some(entry.commands.clone())
    }

    fn register_connection(
        &self,
        peer: NodeId,
        commands: &CommandSender,
        usage: &Arc<Mutex<ConnectionUsage>>,
    ) {
        let (commands, usage) = (commands.clone(), usage.clone());
        self.peers
            .lock()
            .insert(peer, PeerEntry { commands, usage });
    }

    /// A connection that is not in `peers` is in those of its dialer.
    async fn close_excess_connections(self: Arc<Self>) {
        loop {
            sleep(MIN_IDLE_TIME).await;
            let (peers, now) = (self.peers.lock(), Instant::now());
            let (mut local, mut remote) = (Vec::new(), Vec::new());
            for entry in peers.values() {
                let usage = entry.usage.lock();
                let connection = usage.idle_since.map(|since| (now - since, &entry.commands));
                if usage.is_remote {
                    remote.extend(connection);
                } else if peers.len() > self.max_peer_count {
                    local.extend(connection);
                }
            }
            let local = select_excess(local, self.max_peer_count, Duration::MAX);
            for commands in local.into_iter().chain(select_excess_remote(remote)) {
                let _ = commands.send(Command::CloseIfIdle);
            }
        }
    }

    /// Commands wait in the result until the connection is open.
    fn dial_peer(self: &Arc<Self>, peer: NodeId) -> CommandSender {
        let (commands, receiver) = mpsc::unbounded_channel();
        let usage = Arc::default();
        self.register_connection(peer, &commands, &usage);
        let (mesh, sender) = (self.clone(), commands.clone());
        let is_verified = self.is_address_verified.load(Ordering::Relaxed);
        let request = HandshakeRequest::SharedFetch {
            location: self.node.location.clone(),
            node: is_verified.then_some(self.node.id),
        };
        self.spawn_connection_task(Some(peer), async move {
            let handshake = async {
                let connection = mesh.connector.connect(peer.to_address(), &request).await?;
                let mut task = ConnectionTask::new(mesh, connection, sender, receiver, usage);
                task.finish_handshake().await.map(|()| task)
            };
            let task = Box::pin(timeout(RedialSchedule::ATTEMPT_TIMEOUT, handshake)).await??;
            task.run().await
        });
        commands
    }

    fn spawn_connection_task(
        self: &Arc<Self>,
        peer: Option<NodeId>,
        task: impl Future<Output = std::io::Result<()>> + Send + 'static,
    ) {
        let mesh = self.clone();
        self.spawn_task(async move {
            mesh.connection_count.inc();
            if let Err(error) = task.await {
                tracing::debug!(?peer, %error, "a fetch connection ended");
            }
            mesh.connection_count.dec();
            let mut peers = mesh.peers.lock();
            if let Some(peer) = peer
                && (peers.get(&peer)).is_some_and(|entry| entry.commands.is_closed())
            {
                peers.remove(&peer);
            }
        });
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        (self.runtime).spawn(self.closed.clone().run_until_cancelled_owned(task));
    }

    async fn run_preconnects(
        self: Arc<Self>,
        mut peer_lists: mpsc::UnboundedReceiver<Vec<NodeId>>,
    ) {
        self.verify_address().await;
        while let Some(mut peers) = peer_lists.recv().await {
            // Workers that start together must not all dial the same peer first.
            peers.shuffle(&mut rand::rng());
            for peer in peers {
                let has_capacity = self.peers.lock().len() < self.max_peer_count;
                if has_capacity && self.find_connection(peer).is_none() {
                    self.dial_peer(peer);
                    sleep(PRECONNECT_INTERVAL).await;
                }
            }
        }
    }

    /// Returns once this node has reached itself at its advertised address.
    async fn verify_address(&self) {
        let request = HandshakeRequest::SharedFetch {
            location: self.node.location.clone(),
            node: None,
        };
        let address = self.node.id.to_address();
        let (mut schedule, mut is_logged) = (RedialSchedule::default(), false);
        loop {
            let handshake = async {
                let mut connection = self.connector.connect(address, &request).await?;
                connection.read_handshake_response().await
            };
            let error = match timeout(RedialSchedule::ATTEMPT_TIMEOUT, handshake).await {
                Ok(Ok(response)) if response.node.incarnation == self.node.incarnation => {
                    return self.is_address_verified.store(true, Ordering::Relaxed);
                }
                Ok(Ok(response)) => format!("it is the address of {}", response.node.name),
                Ok(Err(error)) => error.to_string(),
                Err(elapsed) => elapsed.to_string(),
            };
            if schedule.is_at_max_interval() && !std::mem::replace(&mut is_logged, true) {
                tracing::warn!(%address, error, "this worker cannot reach itself; check --advertise");
            }
            sleep(schedule.take_interval(rand::random())).await;
        }
    }
}
