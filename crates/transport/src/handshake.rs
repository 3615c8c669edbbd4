//! The start of every connection: TLS if configured, the preambles, a [`HandshakeRequest`] from the
//! dialer and a [`HandshakeResponse`] from the listener.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use kvfleet_config::{Config, KeyAccess};
use kvfleet_protocol::{FrameError, Location, NodeId, NodeInfo};
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::cluster_identity::{ClusterGuard, ClusterIdentity};
use crate::connection::Connection;
use crate::credentials::{Credentials, CurrentCredentials, PoolGrant};
use crate::direct_tls::RecordError;
use crate::model_identity::ModelIdentity;
use crate::quota::TenantQuota;
use crate::record_socket::RecordSocket;
use crate::socket::connect_socket;
#[cfg(target_os = "linux")]
use crate::socket_owner::check_socket_owner;
use crate::stream::{Stream, list_protocols};
use crate::tls;

/// The frame limit before the peer is authenticated.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 4096;
/// The only refusal that a retry can resolve.
const POOL_LIMIT_REASON: &str = "the node has reached its limit of pool connections";

/// The kind of connection that the dialer opens.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a connection has only one")]
pub enum HandshakeRequest {
    Control {
        node: NodeInfo,
        model: ModelIdentity,
    },
    /// Carries the dialer's fetches, one at a time.
    Fetch,
    /// Carries concurrent fetches. With `node`, those of the listener from the dialer too.
    SharedFetch {
        node: Option<NodeId>,
        location: Location,
    },
    Pool {
        api_key: Option<String>,
    },
}

/// The listener's answer, unless it sends its reason to refuse.
#[derive(Serialize, Deserialize)]
pub struct HandshakeResponse {
    pub node: NodeInfo,
    /// The tenant of a pool client.
    pub tenant: Option<String>,
    /// For the dialer of a control connection. Release 0.5.0 sends none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) cluster: Option<ClusterIdentity>,
}

/// Opens connections to nodes.
#[derive(Clone)]
pub struct Connector {
    source_ip: Option<IpAddr>,
    credentials: CurrentCredentials,
    /// Counts attempts, so that a peer that cannot be reached shows too.
    pub(crate) fetch_dials: Counter,
}

impl Connector {
    pub(crate) fn for_node(credentials: CurrentCredentials, listen_ip: IpAddr) -> Self {
        Self {
            source_ip: Some(listen_ip).filter(|ip| !ip.is_unspecified()),
            credentials,
            fetch_dials: Counter::default(),
        }
    }

    /// Uses TLS if `certificate_directory` is given, from which it reads only `ca.pem`.
    pub fn for_pool_client(certificate_directory: Option<&Path>) -> Result<Self> {
        let config = certificate_directory.map(tls::load_pool_client_config);
        let credentials = Credentials {
            connector: config.transpose()?.map(|config| Arc::new(config).into()),
            ..Credentials::default()
        };
        Ok(Self {
            source_ip: None,
            credentials: watch::channel(credentials).1,
            fetch_dials: Counter::default(),
        })
    }

    /// Connects and queues `handshake`, so that a first request can share its packet. The first read
    /// must be [`Connection::read_handshake_response`].
    pub async fn connect(
        &self,
        address: SocketAddr,
        handshake: &HandshakeRequest,
    ) -> io::Result<Connection> {
        let tls = self.credentials.borrow().connector.clone();
        if tls.is_none() {
            check_plaintext_destination(address, handshake)?;
        }
        if matches!(
            handshake,
            HandshakeRequest::Fetch | HandshakeRequest::SharedFetch { .. }
        ) {
            self.fetch_dials.inc();
        }
        let socket = connect_socket(self.source_ip, address)?;
        // Any user can listen on the port of a node that has stopped.
        #[cfg(target_os = "linux")]
        if let Some(user) = self.credentials.borrow().node_user
            && address.ip().to_canonical().is_loopback()
        {
            check_socket_owner(address, None, user)?;
        }
        if !matches!(handshake, HandshakeRequest::Control { .. }) {
            // A cancelled transfer ends its connection, and a reset leaves no socket in TIME_WAIT.
            socket.set_zero_linger()?;
        }
        let mut connection = Connection::new(match tls {
            None => Stream::Plain(socket),
            Some(tls) => {
                let name = tls::get_node_server_name();
                socket.writable().await?;
                socket.take_error()?.map_or(Ok(()), Err)?;
                let socket = RecordSocket::new(socket);
                let stream = Box::pin(match handshake {
                    HandshakeRequest::Fetch | HandshakeRequest::Pool { .. } => {
                        let protocols = list_protocols(self.credentials.borrow().encryption);
                        tls.with_alpn(protocols).connect(name, socket)
                    }
                    _ => tls.connect(name, socket),
                });
                let stream = stream.await.map_err(|error| {
                    if is_corruption(&error) {
                        return error;
                    }
                    let message = format!(
                        "TLS handshake failed (the peer must use certificates of the same \
                         authority): {error}"
                    );
                    io::Error::new(error.kind(), message)
                })?;
                Stream::from_tls(stream.into())?
            }
        });
        connection.queue_frame(handshake)?;
        Ok(connection)
    }
}

/// Beyond loopback every node requires TLS, so a plaintext handshake could only leak the API key.
fn check_plaintext_destination(
    address: SocketAddr,
    handshake: &HandshakeRequest,
) -> io::Result<()> {
    let has_api_key = matches!(handshake, HandshakeRequest::Pool { api_key: Some(_) });
    if has_api_key && !address.ip().to_canonical().is_loopback() {
        let message =
            format!("{address} is beyond loopback, so api_key requires certificate_directory");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

impl Connection {
    /// Flushes, and returns the listener's answer. A refusal is `QuotaExceeded` at the limit of
    /// pool connections, and otherwise `PermissionDenied`.
    pub async fn read_handshake_response(&mut self) -> io::Result<HandshakeResponse> {
        self.flush().await?;
        self.read_preamble().await?;
        let response: Result<HandshakeResponse, String> =
            self.read_required_frame(MAX_HANDSHAKE_BYTES).await?;
        response.map_err(|reason| {
            let kind = match reason.as_str() {
                POOL_LIMIT_REASON => io::ErrorKind::QuotaExceeded,
                _ => io::ErrorKind::PermissionDenied,
            };
            io::Error::new(kind, format!("the peer refused the connection: {reason}"))
        })
    }
}

/// Returns whether a handshake failed because of the two sides' versions, settings or credentials.
pub fn is_mismatch(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied
    )
}

/// Returns whether bytes were changed in transit, so that a new connection can succeed despite [`is_mismatch`].
pub fn is_corruption(error: &io::Error) -> bool {
    use FrameError::{ChecksumMismatch, LengthMismatch, TooLarge};
    use rustls::AlertDescription::BadRecordMac;
    use rustls::Error::{AlertReceived, DecryptError};

    error.get_ref().is_some_and(|cause| {
        matches!(
            cause.downcast_ref(),
            Some(ChecksumMismatch | LengthMismatch { .. } | TooLarge { .. })
        ) || matches!(
            cause.downcast_ref(),
            Some(DecryptError | AlertReceived(BadRecordMac))
        ) || cause.is::<RecordError>()
    })
}

/// An authenticated peer.
pub(crate) enum Peer {
    Control(NodeInfo),
    Fetch,
    SharedFetch(Option<NodeId>, Location),
    Pool { tenant: String },
}

/// The listening side of the handshake.
pub(crate) struct Acceptor {
    credentials: CurrentCredentials,
    info: NodeInfo,
    model: ModelIdentity,
    cluster: Arc<ClusterGuard>,
    is_loopback: bool,
    pub pool_permits: TenantQuota,
}

impl Acceptor {
    pub fn new(
        config: &Config,
        credentials: CurrentCredentials,
        info: NodeInfo,
        cluster: Arc<ClusterGuard>,
        is_loopback: bool,
        max_pool_connections: usize,
    ) -> Self {
        Self {
            credentials,
            model: (&config.model).into(),
            info,
            cluster,
            is_loopback,
            pool_permits: TenantQuota::new(
                max_pool_connections,
                &config.security.api_keys,
                Arc::default(),
            ),
        }
    }

    /// Returns the connection with its response queued but not flushed.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Connection, Peer)> {
        let mut credentials = self.credentials.clone();
        let tls = credentials.borrow_and_update().acceptor.clone();
        #[cfg(target_os = "linux")]
        let addresses = (socket.peer_addr()?, socket.local_addr()?);
        let (stream, is_member) = match tls {
            None => (Stream::Plain(socket), true),
            Some(tls) => {
                let stream = Box::pin(tls.accept(RecordSocket::new(socket))).await?;
                let certificates = stream.get_ref().1.peer_certificates().unwrap_or_default();
                let is_member = certificates.first().is_some_and(tls::has_node_name);
                (Stream::from_tls(stream.into())?, is_member)
            }
        };
        let mut connection = Connection::new(stream);
        let read_handshake = async {
            connection.read_available()?;
            connection.accept_preamble().await?;
            connection.read_required_frame(MAX_HANDSHAKE_BYTES).await
        };
        let handshake = match read_handshake.await {
            Ok(handshake) => handshake,
            Err(error) => {
                // This node's preamble lets the dialer name the mismatch too.
                let _ = connection.flush().await;
                return Err(error);
            }
        };
        let api_key = match &handshake {
            HandshakeRequest::Pool { api_key } => api_key.clone(),
            _ => None,
        };
        let result = self.authorize_peer(handshake, is_member);
        #[cfg(target_os = "linux")]
        let result = match (&result, credentials.borrow().node_user) {
            (Ok(Peer::Pool { .. }) | Err(_), _) | (_, None) => result,
            (_, Some(user)) => match check_socket_owner(addresses.0, Some(addresses.1), user) {
                Ok(()) => result,
                Err(error) if is_mismatch(&error) => Err(error.to_string()),
                // The dialer has abandoned its attempt.
                Err(error) => return Err(error),
            },
        };
        let result = result.and_then(|peer| {
            if let Peer::Pool { tenant } = &peer {
                let permit = self.pool_permits.acquire_unit(tenant);
                connection.pool_grant = Some(Box::new(PoolGrant {
                    _permit: permit.map_err(|_| POOL_LIMIT_REASON)?,
                    api_key,
                    tenant: tenant.clone(),
                    credentials,
                }));
            }
            Ok(peer)
        });
        match result {
            Ok(peer) => {
                let tenant = match &peer {
                    Peer::Pool { tenant } => Some(tenant.clone()),
                    _ => None,
                };
                connection.queue_frame(&Ok::<_, String>(HandshakeResponse {
                    node: self.info.clone(),
                    tenant,
                    cluster: matches!(peer, Peer::Control(_)).then(|| self.cluster.get_identity()),
                }))?;
                Ok((connection, peer))
            }
            Err(reason) => {
                connection.queue_frame(&Err::<HandshakeResponse, _>(&reason))?;
                connection.close().await?;
                Err(io::Error::new(io::ErrorKind::PermissionDenied, reason))
            }
        }
    }

    fn authorize_peer(&self, handshake: HandshakeRequest, is_member: bool) -> Result<Peer, String> {
        let api_keys = &self.credentials.borrow().api_keys;
        match handshake {
            HandshakeRequest::Pool { .. } if api_keys.is_empty() && !self.is_loopback => {
                Err("pool access beyond loopback requires security.api_keys".to_owned())
            }
            HandshakeRequest::Pool { api_key } => {
                match api_keys.authenticate_key(api_key.as_deref()) {
                    Some((tenant, KeyAccess::Full)) => Ok(Peer::Pool {
                        tenant: tenant.to_owned(),
                    }),
                    Some((_, KeyAccess::Inference)) => Err(
                        "the API key is limited to inference, so it cannot use the pool".to_owned(),
                    ),
                    None => Err("the API key is missing or not valid".to_owned()),
                }
            }
            _ if !is_member => {
                let name = tls::NODE_SERVER_NAME;
                Err(format!(
                    "a node must present the node certificate, for {name}"
                ))
            }
            HandshakeRequest::Control { node, model } => {
                self.model.check_dialer(&self.info, &model, &node)?;
                Ok(Peer::Control(node))
            }
            HandshakeRequest::Fetch => Ok(Peer::Fetch),
            HandshakeRequest::SharedFetch { node, location } => {
                Ok(Peer::SharedFetch(node, location))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_protocol::Role;

    use super::*;
    use crate::bind_listener;

    #[test]
    fn an_api_key_is_sent_in_plaintext_only_to_loopback() {
        let handshake = HandshakeRequest::Pool {
            api_key: Some("key".to_owned()),
        };
        let check_address =
            |text: &str| check_plaintext_destination(text.parse().unwrap(), &handshake);
        for text in ["127.1.2.3:7000", "[::1]:7000", "[::ffff:127.0.0.1]:7000"] {
            check_address(text).unwrap();
        }
        let error = check_address("192.0.2.1:7000").unwrap_err();
        assert!(is_mismatch(&error) && error.to_string().contains("certificate_directory"));
    }

    fn create_acceptor(
        config: &Config,
        credentials: Credentials,
        max_pool_connections: usize,
    ) -> Acceptor {
        let info = NodeInfo {
            id: SocketAddr::from(([127, 0, 0, 1], 1)).into(),
            role: Role::Decode,
            name: String::new(),
            incarnation: 0,
            location: Default::default(),
            deployment: Default::default(),
        };
        Acceptor::new(
            config,
            watch::channel(credentials).1,
            info,
            ClusterGuard::new(false, None, &[]).into(),
            true,
            max_pool_connections,
        )
    }

    /// Returns the accepted side, or the error of the dialer, which has `credentials`.
    async fn connect_to_acceptor(
        acceptor: &Acceptor,
        credentials: Credentials,
        handshake: &HandshakeRequest,
    ) -> io::Result<Connection> {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let connector = Connector::for_node(watch::channel(credentials).1, address.ip());
        let mut dialed = connector.connect(address, handshake).await?;
        let (accepted, response) = tokio::join!(
            async {
                let (mut connection, _) = acceptor.accept(listener.accept().await?.0).await?;
                connection.flush().await.map(|()| connection)
            },
            async move { dialed.read_handshake_response().await },
        );
        response.and(accepted)
    }

    #[tokio::test]
    async fn the_pool_connection_limit_is_retryable_and_exempts_nodes() {
        let config = Config::default();
        let acceptor = create_acceptor(&config, Credentials::default(), 1);
        let open_connection = async |handshake: &HandshakeRequest| {
            connect_to_acceptor(&acceptor, Credentials::default(), handshake).await
        };
        let handshake = HandshakeRequest::Pool { api_key: None };
        let first_connection = open_connection(&handshake).await.unwrap();
        let error = open_connection(&handshake).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::QuotaExceeded, "{error}");
        open_connection(&HandshakeRequest::Fetch).await.unwrap();
        drop(first_connection);
        open_connection(&handshake).await.unwrap();
    }

    /// Returns the settings of a node with the tenants "0" and "1", and no certificates.
    fn load_two_tenants() -> (Config, Credentials) {
        let mut config = Config::default();
        config.security.api_keys = crate::quota::tests::create_keys(2);
        let credentials = Credentials::load(&config.security, Default::default()).unwrap();
        (config, credentials)
    }

    async fn connect_pool_client(acceptor: &Acceptor, api_key: &str) -> io::Result<Connection> {
        let api_key = Some(api_key.to_owned());
        connect_to_acceptor(
            acceptor,
            Credentials::default(),
            &HandshakeRequest::Pool { api_key },
        )
        .await
    }

    #[tokio::test]
    async fn one_tenant_leaves_pool_connections_for_another() {
        let (config, credentials) = load_two_tenants();
        let acceptor = create_acceptor(&config, credentials, 8);
        let mut connections = Vec::new();
        while let Ok(connection) = connect_pool_client(&acceptor, "0").await {
            connections.push(connection);
        }
        connect_pool_client(&acceptor, "1").await.unwrap();
        assert_eq!(connections.len(), 6);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn with_keys_and_no_certificates_a_process_of_another_user_is_no_node() {
        // Both sides run as one user here, so a side expects another one instead.
        let load_credentials = |user_offset| {
            let mut credentials = load_two_tenants().1;
            credentials.node_user = credentials.node_user.map(|user| user + user_offset);
            credentials
        };
        let config = load_two_tenants().0;
        let handshake = HandshakeRequest::Fetch;
        for offsets in [(0, 0), (1, 0), (0, 1)] {
            let acceptor = create_acceptor(&config, load_credentials(offsets.0), 8);
            let result =
                connect_to_acceptor(&acceptor, load_credentials(offsets.1), &handshake).await;
            let expected = (offsets != (0, 0)).then_some(io::ErrorKind::PermissionDenied);
            assert_eq!(result.err().map(|error| error.kind()), expected);
            connect_pool_client(&acceptor, "0").await.unwrap();
        }
    }
}
