//! TCP proxies in front of the nodes, which partition them without privileges.
//!
//! A blocked direction holds its bytes and its end of stream until it heals, as TCP does while
//! packets are dropped. A connection's source is known from the node's distinct IP address.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;

/// The share of reads on a corrupting link that get one flipped bit.
const CORRUPTED_READ_SHARE: f64 = 0.05;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A connection's buffer grows to the second size once a read has filled it.
const INITIAL_BUFFER_BYTES: usize = 64 << 10;
const MAX_BUFFER_BYTES: usize = 512 << 10;

/// One direction between two nodes: the sender's address, then the receiver's.
pub type Link = (IpAddr, IpAddr);

/// Lists hold one entry for each active fault, so overlapping faults heal independently.
#[derive(Default)]
pub struct LinkFaults {
    pub blocked: Vec<Link>,
    pub corrupting: Vec<Link>,
}

struct Controls {
    faults: watch::Sender<LinkFaults>,
    resets: broadcast::Sender<IpAddr>,
}

/// Dropping this stops the proxies.
pub struct Proxies {
    controls: Arc<Controls>,
    _listeners: JoinSet<()>,
}

impl Proxies {
    /// Each route is a node's advertised address and its listen address.
    pub async fn start(routes: Vec<(SocketAddr, SocketAddr)>) -> anyhow::Result<Self> {
        let faults = watch::Sender::default();
        let controls = Arc::new(Controls {
            faults,
            resets: broadcast::Sender::new(64),
        });
        let mut listeners = JoinSet::new();
        for (advertised_address, node_address) in routes {
            let listener = kvfleet_transport::bind_listener(advertised_address)?;
            listeners.spawn(accept_connections(listener, node_address, controls.clone()));
        }
        Ok(Self {
            controls,
            _listeners: listeners,
        })
    }

    pub fn modify_faults(&self, modify: impl FnOnce(&mut LinkFaults)) {
        self.controls.faults.send_modify(modify);
    }

    /// Closes every connection from or to `host`.
    pub fn reset_connections(&self, host: IpAddr) {
        // An error means that there is no connection.
        let _ = self.controls.resets.send(host);
    }
}

async fn accept_connections(listener: TcpListener, node: SocketAddr, controls: Arc<Controls>) {
    loop {
        // Returning on an error would partition the node for the rest of the run.
        let (client, source) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, %node, "a proxy cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let controls = controls.clone();
        tokio::spawn(async move {
            let mut resets = controls.resets.subscribe();
            let hosts = [source.ip(), node.ip()];
            let wait_for_reset =
                async { while resets.recv().await.is_ok_and(|host| !hosts.contains(&host)) {} };
            tokio::select! {
                _ = forward_connection(client, source.ip(), node, &controls) => {}
                () = wait_for_reset => {}
            }
        });
    }
}

async fn forward_connection(
    mut client: TcpStream,
    source: IpAddr,
    node: SocketAddr,
    controls: &Controls,
) -> anyhow::Result<()> {
    let (inbound, outbound) = ((source, node.ip()), (node.ip(), source));
    // A TCP handshake, and its refusal, need both directions.
    let is_open = |faults: &LinkFaults| {
        !faults
            .blocked
            .iter()
            .any(|link| [inbound, outbound].contains(link))
    };
    controls.faults.subscribe().wait_for(is_open).await?;
    let mut server = TcpStream::connect(node).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    let (inbound_result, outbound_result) = tokio::join!(
        forward_bytes(client_reader, server_writer, inbound, controls),
        forward_bytes(server_reader, client_writer, outbound, controls),
    );
    inbound_result.and(outbound_result)
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    link: Link,
    controls: &Controls,
) -> anyhow::Result<()> {
    let mut faults = controls.faults.subscribe();
    let mut buffer = Vec::with_capacity(INITIAL_BUFFER_BYTES);
    loop {
        buffer.clear();
        let byte_count = reader.read_buf(&mut buffer).await.unwrap_or(0);
        let is_open = |faults: &LinkFaults| !faults.blocked.contains(&link);
        let is_corrupting = faults.wait_for(is_open).await?.corrupting.contains(&link);
        if byte_count == 0 {
            return Ok(writer.shutdown().await?);
        }
        if is_corrupting && rand::rng().random_bool(CORRUPTED_READ_SHARE) {
            buffer[rand::random_range(0..byte_count)] ^= 1 << rand::random_range(0..8);
        }
        writer.write_all(&buffer).await?;
        if byte_count == buffer.capacity() {
            buffer.clear();
            buffer.reserve_exact(MAX_BUFFER_BYTES);
            // Heartbeats and tokens share this thread with transfers of large blocks.
            tokio::task::yield_now().await;
        }
    }
}
