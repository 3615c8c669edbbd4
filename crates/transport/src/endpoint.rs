//! A node's side of the control network.

use std::collections::hash_map::Entry;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::{self, Poll, ready};

use anyhow::{Context, Result, ensure};
use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{
    ClusterId, DeletionMessage, Message, NetworkCommand, NetworkEvent, NodeId, NodeInfo, Role,
};
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::advertised_address::resolve_advertised_address;
use crate::cluster_identity::ClusterGuard;
use crate::control::{
    ConnectionId, ControlContext, ControlEvent, DROPPABLE_QUEUE_DIVISOR, OpenedConnection, Origin,
};
use crate::credentials::Credentials;
use crate::data_client::DataClient;
use crate::dialer::{DialerContext, Target, run_dialer};
use crate::handshake::{Acceptor, Connector, HandshakeRequest};
use crate::listener::{ConnectionLimits, DataConnection, ListenerContext, run_listener};
use crate::mesh::FetchMesh;
use crate::model_identity::ModelIdentity;
use crate::scheduler_list::{SchedulerList, select_scheduler_addresses};
use crate::socket::{bind_listener, defer_accept};
use crate::tls::verify_node_certificate;

const DEFAULT_SCHEDULER_PORT: u16 = 7000;
/// Each entry holds the messages of one socket read. When it is full, connections stop reading.
const EVENT_QUEUE_CAPACITY: usize = 2048;
const MAX_NAME_BYTES: usize = 255;

struct PeerConnection {
    id: ConnectionId,
    origin: Origin,
    outgoing: mpsc::Sender<Message>,
}

/// Turns [`NetworkCommand`]s into socket operations and yields [`NetworkEvent`]s.
///
/// Its tasks run on the runtime that called [`Endpoint::bind`]; the endpoint may move to any thread.
pub struct Endpoint {
    info: NodeInfo,
    listen_address: SocketAddr,
    runtime: Handle,
    listener_context: Arc<ListenerContext>,
    dialer_context: Arc<DialerContext>,
    listener_task: Option<AbortOnDropHandle<()>>,
    scheduler_addresses: watch::Receiver<Vec<String>>,
    schedulers: SchedulerList,
    dialers: FxHashMap<NodeId, AbortOnDropHandle<()>>,
    connections: FxHashMap<NodeId, PeerConnection>,
    events: mpsc::Receiver<ControlEvent>,
    /// A sender of `events`.
    waker: mpsc::Sender<ControlEvent>,
    /// Polled after `events`, until [`Endpoint::split_off_workers`] takes it.
    secondary_events: Option<mpsc::Receiver<ControlEvent>>,
    // What to yield before the next entry of `events`, in this order.
    received: Option<(NodeId, std::vec::IntoIter<Message>)>,
    closed_peers: Vec<NodeId>,
    changed_ranks: Vec<(NodeId, u32)>,
    replacement: Option<Box<OpenedConnection>>,
}

impl Endpoint {
    /// Starts listening and, unless `role` is `Scheduler`, dials the schedulers.
    pub async fn bind(config: &Config, options: &NodeOptions, role: Role) -> Result<Self> {
        Self::bind_and_dial(config, options, role, role != Role::Scheduler, None).await
    }

    /// Starts listening and, with `dials_schedulers`, dials every listed scheduler, even itself.
    /// `log` is the id of the deletion log on a scheduler's disk.
    pub async fn bind_and_dial(
        config: &Config,
        options: &NodeOptions,
        role: Role,
        dials_schedulers: bool,
        log: Option<ClusterId>,
    ) -> Result<Self> {
        let default_port = match role {
            Role::Scheduler => DEFAULT_SCHEDULER_PORT,
            _ => 0,
        };
        let address = (options.listen).unwrap_or((Ipv4Addr::LOCALHOST, default_port).into());
        let certificate_directory = config.security.certificate_directory.as_deref();
        let is_loopback = address.ip().to_canonical().is_loopback();
        ensure!(
            is_loopback || certificate_directory.is_some(),
            "--listen {address} is beyond loopback, which requires security.certificate_directory \
             (create it with `kvfleet certs`)"
        );
        let flag_addresses = options.schedulers.clone();
        // Returns the listed addresses, and those that this node dials.
        let select_schedulers = move |config: &Config| {
            let listed = select_scheduler_addresses(config, &flag_addresses);
            match dials_schedulers {
                false => Ok((listed.unwrap_or_default(), Vec::new())),
                true => listed.map(|listed| (listed.clone(), listed)),
            }
        };
        let (listed_addresses, addresses) = select_schedulers(config)?;
        let cluster = ClusterGuard::new(role == Role::Scheduler, log, &listed_addresses);
        // Only a scheduler with a data directory dials the others.
        if role == Role::Scheduler && dials_schedulers {
            cluster.enable_log();
        }
        let cluster = Arc::new(cluster);
        let (address_sender, scheduler_addresses) = watch::channel(addresses);
        // A reload cannot change it, because it decides how blocks are stored.
        let encryption = config.transport.encryption;
        let (credential_sender, credentials) =
            watch::channel(Credentials::load(&config.security, encryption)?);
        let connector = Connector::for_node(credentials.clone(), address.ip());
        let listener =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        defer_accept(&listener)?;
        let listen_address = listener.local_addr()?;
        let info = build_node_info(config, options, role, listen_address).await?;

        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let (secondary_sender, secondary_events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let control = Arc::new(ControlContext {
            events: event_sender.clone(),
            secondary_events: secondary_sender,
            own_role: role,
            next_connection_id: Default::default(),
            tasks: Default::default(),
            metrics: Default::default(),
            select_runtime: Default::default(),
        });
        let limits = ConnectionLimits::from_descriptor_limit()?;
        let listener_context = Arc::new(ListenerContext {
            acceptor: Acceptor::new(
                config,
                credentials,
                info.clone(),
                cluster.clone(),
                is_loopback,
                limits.max_pool_connections,
            ),
            control: control.clone(),
            max_fetch_connections: limits.max_fetch_connections,
            handshake_rate: Default::default(),
            mesh: Default::default(),
            data_handler: Default::default(),
        });
        (listener_context.acceptor.pool_permits).add_reload_hook(&options.reloader)?;
        let dialer_context = Arc::new(DialerContext {
            connector,
            cluster: cluster.clone(),
            pacer: Default::default(),
            scheduler_claims: Default::default(),
            handshake: HandshakeRequest::Control {
                node: info.clone(),
                model: ModelIdentity::from(&config.model),
            },
            control,
        });
        let (runtime, waker) = (Handle::current(), event_sender.clone());
        options.reloader.add_hook(move |config| {
            // Open connections would hide a certificate with which no new one can open.
            if let Some(directory) = &config.security.certificate_directory {
                verify_node_certificate(directory)?;
            }
            let ((listed_addresses, addresses), credentials) = (
                select_schedulers(config)?,
                Credentials::load(&config.security, encryption)?,
            );
            let (address_sender, credential_sender) =
                (address_sender.clone(), credential_sender.clone());
            let (runtime, waker, cluster) = (runtime.clone(), waker.clone(), cluster.clone());
            Ok(Box::new(move || {
                credential_sender.send_replace(credentials);
                cluster.set_addresses(&listed_addresses);
                address_sender.send_replace(addresses);
                runtime.spawn(async move { waker.send(ControlEvent::SchedulersChanged).await });
            }))
        })?;
        let listener_task = tokio::spawn(run_listener(
            listener,
            listener_context.clone(),
            limits.max_pending_handshakes,
        ));
        let mut endpoint = Self {
            info,
            listen_address,
            runtime: Handle::current(),
            listener_context,
            dialer_context,
            listener_task: Some(AbortOnDropHandle::new(listener_task)),
            scheduler_addresses,
            schedulers: SchedulerList::default(),
            dialers: FxHashMap::default(),
            connections: FxHashMap::default(),
            events,
            waker: event_sender,
            secondary_events: Some(secondary_events),
            received: None,
            closed_peers: Vec::new(),
            changed_ranks: Vec::new(),
            replacement: None,
        };
        endpoint.update_schedulers();
        Ok(endpoint)
    }

    pub fn get_info(&self) -> &NodeInfo {
        &self.info
    }

    /// A scheduler calls this when its deletion log has been created, received or merged.
    pub fn set_cluster_id(&self, log: Option<ClusterId>) {
        self.dialer_context.cluster.set_log(log);
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Returns a connector with this node's certificate and source address.
    pub fn get_connector(&self) -> &Connector {
        &self.dialer_context.connector
    }

    /// Starts to accept and open shared fetch connections. Later calls return the same mesh.
    pub fn start_fetch_mesh(&self) -> Arc<FetchMesh> {
        let _runtime_guard = self.runtime.enter();
        let start = || {
            FetchMesh::start(
                self.get_connector().clone(),
                self.info.clone(),
                self.listener_context.max_fetch_connections,
                (self.dialer_context.control.metrics.shared_fetch_connections).clone(),
            )
        };
        self.listener_context.mesh.get_or_init(start).clone()
    }

    /// Returns a new pool of connections that each carry one fetch at a time.
    pub fn create_fetch_client(&self) -> DataClient {
        DataClient::new(
            self.get_connector().clone(),
            HandshakeRequest::Fetch,
            self.listener_context.max_fetch_connections,
        )
        .with_location(self.info.location.clone())
    }

    /// Passes dedicated fetch connections and pool connections to `handler`, which must not block. Until the first call,
    /// they are closed; later calls have no effect.
    pub fn set_data_handler(&self, handler: impl Fn(DataConnection) + Send + Sync + 'static) {
        let _ = self.listener_context.data_handler.set(Box::new(handler));
    }

    /// Runs later control connections on the runtime that `select` returns for the peer's role.
    /// Later calls have no effect.
    pub fn set_control_runtimes(&self, select: impl Fn(Role) -> Handle + Send + Sync + 'static) {
        let _ = self
            .dialer_context
            .control
            .select_runtime
            .set(Box::new(select));
    }

    /// Moves a scheduler's connections to workers to a second endpoint, which another thread can own.
    /// Call it once, before any event is received.
    pub fn split_off_workers(&mut self) -> Self {
        Self {
            info: self.info.clone(),
            listen_address: self.listen_address,
            runtime: self.runtime.clone(),
            listener_context: self.listener_context.clone(),
            dialer_context: self.dialer_context.clone(),
            listener_task: None,
            scheduler_addresses: self.scheduler_addresses.clone(),
            schedulers: SchedulerList::default(),
            dialers: FxHashMap::default(),
            connections: FxHashMap::default(),
            events: (self.secondary_events.take()).expect("an endpoint is split only once"),
            waker: self.dialer_context.control.secondary_events.clone(),
            secondary_events: None,
            received: None,
            closed_peers: Vec::new(),
            changed_ranks: Vec::new(),
            replacement: None,
        }
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.connections.contains_key(&peer)
    }

    /// A scheduler that has answered at several listed addresses counts once.
    pub fn count_schedulers(&self) -> usize {
        let duplicate_count = self.dialer_context.scheduler_claims.count_duplicates();
        self.count_scheduler_addresses()
            .saturating_sub(duplicate_count)
    }

    pub fn count_scheduler_addresses(&self) -> usize {
        self.scheduler_addresses.borrow().len()
    }

    /// Returns the addresses of the schedulers in rank order, each with its peer if connected.
    pub fn list_schedulers(&self) -> Vec<(String, Option<NodeId>)> {
        let find_peer = |origin| {
            let mut connections = self.connections.iter();
            connections
                .find_map(|(&peer, connection)| (connection.origin == origin).then_some(peer))
        };
        (self.schedulers.iter_addresses())
            .map(|(address, dialer_id)| (address, find_peer(Origin::Scheduler { dialer_id })))
            .collect()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.dialer_context.control.metrics.register(registry);
        if self.info.role.is_worker() {
            registry.register(
                "kvfleet_fetch_connections_opened",
                "Fetch connections that this worker has dialed",
                self.get_connector().fetch_dials.clone(),
            );
            registry.register(
                "kvfleet_shared_fetch_connections",
                "Open connections that fetches of small blocks share",
                (self.dialer_context.control.metrics.shared_fetch_connections).clone(),
            );
        }
    }

    /// Never blocks.
    pub fn execute(&mut self, command: NetworkCommand) {
        match command {
            NetworkCommand::Send(peer, message) => self.send_message(peer, message),
            NetworkCommand::Dial(peer) => {
                if let Entry::Vacant(entry) = self.dialers.entry(peer) {
                    let dialer = run_dialer(Target::Node(peer), self.dialer_context.clone());
                    entry.insert(AbortOnDropHandle::new(self.runtime.spawn(dialer)));
                }
            }
            NetworkCommand::Forget(peer) => {
                self.dialers.remove(&peer);
                self.close_connection(peer);
            }
            NetworkCommand::Reset(peer) => self.close_connection(peer),
        }
    }

    fn send_message(&mut self, peer: NodeId, message: Message) {
        let Some(PeerConnection { outgoing, .. }) = self.connections.get(&peer) else {
            return;
        };
        let (metrics, limit) = (
            &self.dialer_context.control.metrics,
            outgoing.max_capacity(),
        );
        if message.is_droppable() && limit - outgoing.capacity() > limit / DROPPABLE_QUEUE_DIVISOR {
            metrics.dropped_messages.inc();
        } else if let Err(TrySendError::Full(_)) = outgoing.try_send(message) {
            tracing::warn!(%peer, "closing a control connection whose send queue is full");
            metrics.send_overflows.inc();
            self.close_connection(peer);
        }
    }

    /// Returns the next event. Cancel safe.
    pub async fn receive(&mut self) -> NetworkEvent {
        std::future::poll_fn(|context| self.poll_receive(context)).await
    }

    pub fn poll_receive(&mut self, context: &mut task::Context<'_>) -> Poll<NetworkEvent> {
        loop {
            if let Some(event) = self.take_prepared_event() {
                return Poll::Ready(event);
            }
            let event = match (self.events.poll_recv(context), &mut self.secondary_events) {
                (Poll::Pending, Some(secondary_events)) => {
                    ready!(secondary_events.poll_recv(context))
                }
                (event, _) => ready!(event),
            };
            let event = event.expect("the endpoint holds a sender");
            if let Some(event) = self.handle_control_event(event) {
                return Poll::Ready(event);
            }
        }
    }

    /// Returns the next event if one is ready.
    pub fn try_receive(&mut self) -> Option<NetworkEvent> {
        loop {
            if let Some(event) = self.take_prepared_event() {
                return Some(event);
            }
            let event = (self.events.try_recv().ok())
                .or_else(|| self.secondary_events.as_mut()?.try_recv().ok())?;
            if let Some(event) = self.handle_control_event(event) {
                return Some(event);
            }
        }
    }

    /// Closes every connection, and waits a short time for queued messages to be delivered.
    pub async fn close(mut self) {
        let tasks = self.dialer_context.control.tasks.clone();
        // Dialers stop first. A new connection would make the peer discard the old one's messages.
        self.schedulers = SchedulerList::default();
        if let Some(task) = self.listener_task.take() {
            task.abort();
            let _ = task.await;
        }
        self.dialers.clear();
        drop(self);
        tasks.close();
        tasks.wait().await;
    }

    fn take_prepared_event(&mut self) -> Option<NetworkEvent> {
        if let Some((peer, messages)) = &mut self.received
            && let Some(message) = messages.next()
        {
            // A cluster creates its log only once a gateway or a worker has connected.
            if let Message::Deletion(deletion) = &message
                && let DeletionMessage::Records(batch) = &**deletion
                && self.info.role != Role::Scheduler
            {
                self.dialer_context.cluster.set_log(batch.cluster);
            }
            return Some(NetworkEvent::Received(*peer, message));
        }
        if let Some(peer) = self.closed_peers.pop() {
            return Some(NetworkEvent::Disconnected(peer));
        }
        if let Some((peer, rank)) = self.changed_ranks.pop() {
            return Some(NetworkEvent::SchedulerRankChanged { peer, rank });
        }
        let opened = self.replacement.take()?;
        self.handle_control_event(ControlEvent::Opened(opened))
    }

    fn handle_control_event(&mut self, event: ControlEvent) -> Option<NetworkEvent> {
        match event {
            ControlEvent::Opened(opened) => return self.add_connection(opened),
            ControlEvent::Received(peer, id, messages) if self.is_current(peer, id) => {
                self.received = Some((peer, messages.into_iter()));
            }
            ControlEvent::Closed(peer, id) if self.is_current(peer, id) => {
                self.close_connection(peer);
            }
            ControlEvent::SchedulersChanged => self.update_schedulers(),
            ControlEvent::SchedulerMoved { peer, dialer_id } => {
                let origin = self
                    .connections
                    .get(&peer)
                    .map(|connection| connection.origin);
                if origin == Some(Origin::Scheduler { dialer_id }) {
                    self.close_connection(peer);
                }
            }
            ControlEvent::SchedulersSwapped(dialers) => {
                let context = self.dialer_context.clone();
                self.change_schedulers(|schedulers| {
                    // After a reload, the remaining dialer may still have the wrong scheduler.
                    if !schedulers.swap_dialers(&dialers) {
                        context.scheduler_claims.request_resolution();
                    }
                });
            }
            ControlEvent::Received(..) | ControlEvent::Closed(..) => {}
        }
        None
    }

    fn update_schedulers(&mut self) {
        let addresses = self.scheduler_addresses.borrow().clone();
        let (context, runtime) = (self.dialer_context.clone(), self.runtime.clone());
        self.change_schedulers(|schedulers| {
            schedulers.set_addresses(addresses, &context, &runtime)
        });
    }

    /// Applies `change`, and then closes or reranks the connections that it has affected.
    fn change_schedulers(&mut self, change: impl FnOnce(&mut SchedulerList)) {
        let connected: Vec<_> = (self.connections.iter())
            .filter_map(|(&peer, connection)| match connection.origin {
                Origin::Scheduler { dialer_id } => {
                    Some((peer, dialer_id, self.schedulers.find_rank(dialer_id)))
                }
                Origin::Accepted | Origin::Dialed => None,
            })
            .collect();
        change(&mut self.schedulers);
        for (peer, dialer_id, old_rank) in connected {
            match self.schedulers.find_rank(dialer_id) {
                None => {
                    self.close_connection(peer);
                    // With stale DNS records, two dialers may have reached each other's scheduler.
                    self.dialer_context.scheduler_claims.request_resolution();
                }
                Some(rank) if Some(rank) != old_rank => self.changed_ranks.push((peer, rank)),
                Some(_) => {}
            }
        }
    }

    fn is_current(&self, peer: NodeId, id: ConnectionId) -> bool {
        (self.connections.get(&peer)).is_some_and(|connection| connection.id == id)
    }

    fn add_connection(&mut self, opened: Box<OpenedConnection>) -> Option<NetworkEvent> {
        let peer = opened.peer.id;
        let scheduler_rank = match opened.origin {
            Origin::Scheduler { dialer_id } => Some(self.schedulers.find_rank(dialer_id)?),
            Origin::Dialed if !self.dialers.contains_key(&peer) => return None,
            Origin::Accepted | Origin::Dialed => None,
        };
        if self.connections.contains_key(&peer) {
            // The new connection carries nothing until the owner has seen the old one end.
            self.close_connection(peer);
            self.replacement = Some(opened);
            return None;
        }
        let OpenedConnection {
            id,
            origin,
            outgoing,
            ..
        } = *opened;
        self.connections.insert(
            peer,
            PeerConnection {
                id,
                origin,
                outgoing,
            },
        );
        self.dialer_context.control.metrics.connections.inc();
        Some(NetworkEvent::Connected {
            peer: Box::new(opened.peer),
            scheduler_rank,
        })
    }

    fn close_connection(&mut self, peer: NodeId) {
        if let Some(connection) = self.connections.remove(&peer) {
            self.closed_peers.push(peer);
            // Wakes a task that waits in `poll_receive`. If the queue is full, it is awake.
            let _ = self
                .waker
                .try_send(ControlEvent::Closed(peer, connection.id));
            let metrics = &self.dialer_context.control.metrics;
            metrics.connections.dec();
            metrics.disconnects.inc();
        }
    }
}

async fn build_node_info(
    config: &Config,
    options: &NodeOptions,
    role: Role,
    listen_address: SocketAddr,
) -> Result<NodeInfo> {
    let address = match &options.advertise {
        None => listen_address,
        Some(text) => {
            let schedulers = select_scheduler_addresses(config, &options.schedulers)?;
            resolve_advertised_address(text, listen_address.ip(), &schedulers).await?
        }
    };
    ensure!(
        !address.ip().is_unspecified() && address.port() != 0,
        "other nodes cannot connect to {address}: set --advertise to this node's HOST:PORT"
    );
    let name = (options.name.clone()).unwrap_or_else(|| format!("{}-{address}", role.as_str()));
    ensure!(
        name.len() <= MAX_NAME_BYTES,
        "--name has {} bytes, but the limit is {MAX_NAME_BYTES}",
        name.len()
    );
    Ok(NodeInfo {
        id: address.into(),
        role,
        name,
        incarnation: rand::random(),
        location: options.get_location(),
        deployment: config.get_deployment(),
    })
}
