//! TCP proxies in front of the nodes, which partition and degrade their links without privileges.
//!
//! A blocked direction holds its bytes and its end of stream until it heals, as TCP does while
//! packets are dropped. A connection's source is known from the node's distinct IP address.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kvfleet_sim::RETRANSMISSION_TIMEOUT;
use rand::Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

/// The share of reads on a corrupting link that get one flipped bit.
const CORRUPTED_READ_SHARE: f64 = 0.05;
/// The wait after a failed `accept`, which usually means that descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The size of a connection's buffer until a read has filled it.
const INITIAL_BUFFER_BYTES: usize = 64 << 10;
/// The size of a connection's buffer after that.
const MAX_BUFFER_BYTES: usize = 512 << 10;
/// Bounds the delay of one read on a lossy link to 6.2 s.
const MAX_CONSECUTIVE_LOSSES: u32 = 5;
/// Connections take turns on a slow link, each for about this time.
const SLOW_LINK_TURN: Duration = Duration::from_millis(10);

/// One direction between two nodes: the sender's address, then the receiver's.
pub type Link = (IpAddr, IpAddr);

#[derive(Clone, Copy, PartialEq)]
pub enum LinkEffect {
    Block,
    Corrupt,
    /// The receiver accepts no new connection from the sender.
    RefuseConnections,
    /// This share of the reads is delayed as a retransmission would be.
    Lose(f64),
    /// All links of `host` in this direction share `bytes_per_second`.
    Throttle {
        host: IpAddr,
        bytes_per_second: f64,
    },
}

/// Each effect has the index of its fault, so overlapping faults heal independently.
#[derive(Default)]
struct LinkFaults(HashMap<Link, Vec<(usize, LinkEffect)>>);

impl LinkFaults {
    fn iter_effects(&self, link: Link) -> impl Iterator<Item = LinkEffect> {
        (self.0.get(&link).into_iter().flatten()).map(|&(_, effect)| effect)
    }

    fn has_effect(&self, link: Link, effect: LinkEffect) -> bool {
        self.iter_effects(link).any(|other| other == effect)
    }
}

struct Controls {
    faults: watch::Sender<LinkFaults>,
    resets: broadcast::Sender<IpAddr>,
    /// When each throttled host has transmitted its backlog, by host and whether it sends.
    link_idle_times: Mutex<HashMap<(IpAddr, bool), Instant>>,
}

impl Controls {
    /// Books `duration` on one direction of a slow link, and returns the end of the booking.
    fn book_transmission(&self, host: IpAddr, is_sender: bool, duration: Duration) -> Instant {
        let mut idle_times = self.link_idle_times.lock().expect("no holder panics");
        let now = Instant::now();
        let idle_at = idle_times.entry((host, is_sender)).or_insert(now);
        *idle_at = now.max(*idle_at) + duration;
        *idle_at
    }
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
            link_idle_times: Mutex::default(),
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

    pub fn add_fault(&self, fault_index: usize, effects: &[(Link, LinkEffect)]) {
        self.controls.faults.send_modify(|faults| {
            for &(link, effect) in effects {
                faults
                    .0
                    .entry(link)
                    .or_default()
                    .push((fault_index, effect));
            }
        });
    }

    pub fn remove_fault(&self, fault_index: usize) {
        self.controls.faults.send_modify(|faults| {
            faults.0.retain(|_, effects| {
                effects.retain(|&(index, _)| index != fault_index);
                !effects.is_empty()
            });
        });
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
        !faults.has_effect(inbound, LinkEffect::Block)
            && !faults.has_effect(outbound, LinkEffect::Block)
    };
    let mut faults = controls.faults.subscribe();
    if (faults.wait_for(is_open).await?).has_effect(inbound, LinkEffect::RefuseConnections) {
        return Ok(());
    }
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
        let is_open = |faults: &LinkFaults| !faults.has_effect(link, LinkEffect::Block);
        let effects: Vec<_> = faults.wait_for(is_open).await?.iter_effects(link).collect();
        if byte_count == 0 {
            return Ok(writer.shutdown().await?);
        }
        let mut throttle = None;
        for effect in effects {
            match effect {
                LinkEffect::Corrupt if rand::rng().random_bool(CORRUPTED_READ_SHARE) => {
                    buffer[rand::random_range(0..byte_count)] ^= 1 << rand::random_range(0..8);
                }
                LinkEffect::Lose(share) => {
                    // The next packet shows the loss, and otherwise only the timeout does.
                    let mut loss_count = 0;
                    while rand::rng().random_bool(share) && loss_count < MAX_CONSECUTIVE_LOSSES {
                        let delay = RETRANSMISSION_TIMEOUT * (1 << loss_count);
                        let _ = timeout(delay, reader.peek(&mut [0])).await;
                        loss_count += 1;
                    }
                }
                LinkEffect::Throttle {
                    host,
                    bytes_per_second,
                } => throttle = Some((host, bytes_per_second)),
                _ => {}
            }
        }
        if let Some((host, bytes_per_second)) = throttle {
            let turn_bytes = (bytes_per_second * SLOW_LINK_TURN.as_secs_f64()).ceil();
            for chunk in buffer.chunks(turn_bytes as usize) {
                let duration = Duration::from_secs_f64(chunk.len() as f64 / bytes_per_second);
                sleep_until(controls.book_transmission(host, host == link.0, duration)).await;
                writer.write_all(chunk).await?;
            }
        } else {
            writer.write_all(&buffer).await?;
        }
        if byte_count == buffer.capacity() {
            buffer.clear();
            buffer.reserve_exact(MAX_BUFFER_BYTES);
            // Heartbeats and tokens share this thread with transfers of large blocks.
            tokio::task::yield_now().await;
        }
    }
}
