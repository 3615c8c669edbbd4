//! The start of every connection: TLS if configured, the preambles, a [`Purpose`] from the
//! dialer and a [`Welcome`] from the listener.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use kvfleet_config::{ApiKey, Config};
use kvfleet_model::ModelConfig;
use kvfleet_protocol::NodeInfo;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::either::Either;

use crate::connection::Connection;
use crate::socket::connect_socket;
use crate::tls;

/// The frame limit before the peer is authenticated.
pub(crate) const MAX_HANDSHAKE_BYTES: usize = 4096;
const DEFAULT_TENANT: &str = "default";

#[derive(Clone, Serialize, Deserialize)]
pub enum Purpose {
    Control { node: NodeInfo, model: ModelConfig },
    Fetch { model: ModelConfig },
    Pool { api_key: Option<String> },
}

/// The listener's answer, unless it sends its reason to refuse.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub node: NodeInfo,
    /// The tenant of a pool client.
    pub tenant: Option<String>,
}

/// Opens connections to nodes.
#[derive(Clone)]
pub struct Connector {
    source_ip: Option<IpAddr>,
    tls: Option<TlsConnector>,
}

impl Connector {
    pub(crate) fn for_node(
        certificate_directory: Option<&Path>,
        listen_ip: IpAddr,
    ) -> Result<Self> {
        let config = certificate_directory.map(tls::load_node_client_config);
        Ok(Self {
            source_ip: Some(listen_ip).filter(|ip| !ip.is_unspecified()),
            tls: config.transpose()?.map(|config| Arc::new(config).into()),
        })
    }

    /// Uses TLS if `certificate_directory` is given, from which it reads only `ca.pem`.
    pub fn for_pool_client(certificate_directory: Option<&Path>) -> Result<Self> {
        let config = certificate_directory.map(tls::load_pool_client_config);
        Ok(Self {
            source_ip: None,
            tls: config.transpose()?.map(|config| Arc::new(config).into()),
        })
    }

    /// Connects and queues `purpose`, so that a first request can share its packet. The first read
    /// must be [`Connection::read_welcome`].
    pub async fn connect(&self, address: SocketAddr, purpose: &Purpose) -> io::Result<Connection> {
        let socket = connect_socket(self.source_ip, address)?;
        if !matches!(purpose, Purpose::Control { .. }) {
            // Data connections are short-lived, and a reset leaves no socket in TIME_WAIT.
            socket.set_zero_linger()?;
        }
        let mut connection = Connection::new(match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let name = ServerName::try_from(tls::NODE_SERVER_NAME).map_err(io::Error::other)?;
                socket.writable().await?;
                socket.take_error()?.map_or(Ok(()), Err)?;
                let stream = Box::pin(tls.connect(name, socket)).await.map_err(|error| {
                    let message = format!(
                        "TLS handshake failed (the peer must use certificates of the same \
                         authority): {error}"
                    );
                    io::Error::new(error.kind(), message)
                })?;
                Either::Right(Box::new(stream.into()))
            }
        });
        connection.queue_frame(purpose)?;
        Ok(connection)
    }
}

impl Connection {
    /// Flushes, and returns the listener's answer. A refusal is `PermissionDenied`.
    pub async fn read_welcome(&mut self) -> io::Result<Welcome> {
        self.flush().await?;
        self.read_preamble().await?;
        let welcome: Result<Welcome, String> = self.read_frame(MAX_HANDSHAKE_BYTES).await?;
        welcome.map_err(|reason| {
            let message = format!("the peer refused the connection: {reason}");
            io::Error::new(io::ErrorKind::PermissionDenied, message)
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

/// An authenticated peer.
pub(crate) enum Peer {
    Control(NodeInfo),
    Fetch,
    Pool { tenant: String },
}

/// The listening side of the handshake.
pub(crate) struct Acceptor {
    tls: Option<TlsAcceptor>,
    info: NodeInfo,
    model: ModelConfig,
    api_keys: Vec<ApiKey>,
    is_loopback: bool,
}

impl Acceptor {
    pub fn new(config: &Config, info: NodeInfo, is_loopback: bool) -> Result<Self> {
        let directory = config.security.certificate_directory.as_deref();
        let tls = directory.map(tls::load_node_server_config).transpose()?;
        Ok(Self {
            tls: tls.map(|config| Arc::new(config).into()),
            info,
            model: config.model.clone(),
            api_keys: config.security.api_keys.clone(),
            is_loopback,
        })
    }

    /// Returns the connection with its welcome queued but not flushed.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Connection, Peer)> {
        let (stream, is_member) = match &self.tls {
            None => (Either::Left(socket), true),
            Some(tls) => {
                let stream = Box::pin(tls.accept(socket)).await?;
                let is_member = stream.get_ref().1.peer_certificates().is_some();
                (Either::Right(Box::new(stream.into())), is_member)
            }
        };
        let mut connection = Connection::new(stream);
        let read_purpose = async {
            connection.read_available()?;
            connection.read_preamble().await?;
            connection.read_frame(MAX_HANDSHAKE_BYTES).await
        };
        let purpose = match read_purpose.await {
            Ok(purpose) => purpose,
            Err(error) => {
                // This node's preamble lets the dialer name the mismatch too.
                let _ = connection.flush().await;
                return Err(error);
            }
        };
        match self.authorize(purpose, is_member) {
            Ok(peer) => {
                let tenant = match &peer {
                    Peer::Pool { tenant } => Some(tenant.clone()),
                    Peer::Control(_) | Peer::Fetch => None,
                };
                let node = self.info.clone();
                connection.queue_frame(&Ok::<_, String>(Welcome { node, tenant }))?;
                Ok((connection, peer))
            }
            Err(reason) => {
                connection.queue_frame(&Err::<Welcome, _>(&reason))?;
                connection.close().await?;
                Err(io::Error::new(io::ErrorKind::PermissionDenied, reason))
            }
        }
    }

    fn authorize(&self, purpose: Purpose, is_member: bool) -> Result<Peer, String> {
        let (peer, model) = match purpose {
            Purpose::Pool { .. } if self.api_keys.is_empty() && !self.is_loopback => {
                return Err("pool access beyond loopback requires security.api_keys".to_owned());
            }
            Purpose::Pool { api_key } => {
                let tenant = find_tenant(&self.api_keys, api_key.as_deref());
                let tenant = tenant
                    .ok_or("the API key is missing or not valid")?
                    .to_owned();
                return Ok(Peer::Pool { tenant });
            }
            _ if !is_member => return Err("a node must present the node certificate".to_owned()),
            Purpose::Control { node, model } => (Peer::Control(node), model),
            Purpose::Fetch { model } => (Peer::Fetch, model),
        };
        if model != self.model {
            return Err(format!(
                "the [model] sections differ: {} has {:?}, but the connecting node has {model:?}",
                self.info.name, self.model
            ));
        }
        Ok(peer)
    }
}

/// Returns the tenant of the `presented` key, compared in constant time. With no `api_keys`, every
/// client belongs to the tenant `default`.
pub fn find_tenant<'a>(api_keys: &'a [ApiKey], presented: Option<&str>) -> Option<&'a str> {
    if api_keys.is_empty() {
        return Some(DEFAULT_TENANT);
    }
    let presented = presented?.as_bytes();
    (api_keys.iter())
        .find(|entry| entry.key.as_bytes().ct_eq(presented).into())
        .map(|entry| entry.tenant.as_str())
}
