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

/// The listener's identity, or its reason to refuse.
type Welcome = Result<NodeInfo, String>;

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
        let socket = connect_socket(self.source_ip, address).await?;
        let mut connection = Connection::new(match &self.tls {
            None => Either::Left(socket),
            Some(tls) => {
                let name = ServerName::try_from(tls::NODE_SERVER_NAME).map_err(io::Error::other)?;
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
    /// Flushes, and returns the listener's identity. A refusal is `PermissionDenied`.
    pub async fn read_welcome(&mut self) -> io::Result<NodeInfo> {
        self.flush().await?;
        self.read_preamble().await?;
        let welcome: Welcome = self.read_frame(MAX_HANDSHAKE_BYTES).await?;
        welcome.map_err(|reason| {
            let message = format!("the peer refused the connection: {reason}");
            io::Error::new(io::ErrorKind::PermissionDenied, message)
        })
    }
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
        if let Err(error) = connection.read_preamble().await {
            // This node's preamble lets the dialer name the mismatch too.
            connection.flush().await?;
            return Err(error);
        }
        let purpose = connection.read_frame(MAX_HANDSHAKE_BYTES).await?;
        match self.authorize(purpose, is_member) {
            Ok(peer) => {
                connection.queue_frame(&Ok::<_, String>(&self.info))?;
                Ok((connection, peer))
            }
            Err(reason) => {
                connection.queue_frame(&Welcome::Err(reason.clone()))?;
                connection.close().await?;
                Err(io::Error::new(io::ErrorKind::PermissionDenied, reason))
            }
        }
    }

    fn authorize(&self, purpose: Purpose, is_member: bool) -> Result<Peer, String> {
        let (peer, model) = match purpose {
            Purpose::Pool { api_key } => {
                let tenant = self.find_tenant(api_key.as_deref())?.to_owned();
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

    fn find_tenant(&self, api_key: Option<&str>) -> Result<&str, &'static str> {
        if self.api_keys.is_empty() {
            return (self.is_loopback.then_some(DEFAULT_TENANT))
                .ok_or("pool access beyond loopback requires security.api_keys");
        }
        let api_key = api_key.ok_or("an API key is required")?;
        (self.api_keys.iter())
            .find(|entry| entry.key.as_bytes().ct_eq(api_key.as_bytes()).into())
            .map(|entry| entry.tenant.as_str())
            .ok_or("the API key is not valid")
    }
}
