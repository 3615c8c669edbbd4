//! Fetches that share one connection for each pair of workers.

mod common;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{
    Block, BlockKey, FetchReply, FetchRequest, FlowDemand, FlowMessage, NodeId, Role, Tier,
};
use kvfleet_transport::{Endpoint, FetchMesh, IncomingFetch, OutgoingFetch};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use common::{TEST_TIMEOUT, build_options, create_tls_config};

struct Peer {
    endpoint: Endpoint,
    mesh: Arc<FetchMesh>,
    fetches: mpsc::UnboundedReceiver<IncomingFetch>,
}

impl Peer {
    async fn start(config: &Config, options: &NodeOptions) -> Self {
        let endpoint = Endpoint::bind(config, options, Role::Prefill)
            .await
            .unwrap();
        let mesh = endpoint.start_fetch_mesh();
        let (sender, fetches) = mpsc::unbounded_channel();
        mesh.set_fetch_handler(move |fetch| _ = sender.send(fetch));
        Self {
            endpoint,
            mesh,
            fetches,
        }
    }

    async fn start_pair(config: &Config) -> (Self, Self) {
        let options = build_options("127.0.0.1:0", &[]);
        (
            Self::start(config, &options).await,
            Self::start(config, &options).await,
        )
    }

    fn get_id(&self) -> NodeId {
        self.endpoint.get_info().id
    }

    fn get_metric(&self, name: &str) -> u64 {
        let (mut registry, mut text) = (Registry::default(), String::new());
        self.endpoint.register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name));
        value.unwrap().trim().parse().unwrap()
    }

    fn count_dials(&self) -> u64 {
        self.get_metric("kvfleet_fetch_connections_opened_total")
    }

    fn open_fetch(&self, source: NodeId, block_count: u32) -> OutgoingFetch {
        let request = FetchRequest {
            blocks: 0..block_count,
            ..FetchRequest::default()
        };
        self.mesh.open_fetch(source, request)
    }

    async fn accept_fetch(&mut self) -> IncomingFetch {
        timeout(TEST_TIMEOUT, self.fetches.recv())
            .await
            .unwrap()
            .unwrap()
    }
}

fn create_reply(block_count: u32) -> FetchReply<Block> {
    FetchReply::Blocks {
        first_index: 0,
        blocks: vec![Block::seal(BlockKey([1; 16]), vec![7; 2048].into()); block_count as usize],
        tier: Tier::Dram,
        elapsed: Duration::from_millis(3),
    }
}

async fn fetch_one_block(reader: &Peer, holder: &mut Peer) {
    let mut outgoing = reader.open_fetch(holder.get_id(), 1);
    let (reply, ()) = tokio::join!(outgoing.read_reply(), async {
        let incoming = holder.accept_fetch().await;
        incoming.write_replies(vec![create_reply(1)]).await.unwrap();
        incoming.finish();
    });
    assert_eq!(reply.unwrap(), create_reply(1));
    assert!(outgoing.is_complete());
}

#[tokio::test]
async fn one_tls_connection_serves_both_directions_and_survives_cancellations() {
    let (config, _directory) = create_tls_config();
    let (mut first, mut second) = Peer::start_pair(&config).await;
    first.mesh.preconnect_peers(vec![second.get_id()]);
    // Each has also dialed itself once.
    while first.count_dials() < 2 {
        sleep(Duration::from_millis(5)).await;
    }
    fetch_one_block(&first, &mut second).await;

    let outgoing = second.open_fetch(first.get_id(), 5);
    let mut incoming = first.accept_fetch().await;
    drop(outgoing);
    timeout(TEST_TIMEOUT, incoming.wait_until_closed())
        .await
        .unwrap();
    assert!(incoming.write_replies(vec![create_reply(5)]).await.is_err());

    let mut outgoing = second.open_fetch(first.get_id(), 5);
    drop(first.accept_fetch().await);
    assert!(outgoing.read_reply().await.is_err());

    fetch_one_block(&second, &mut first).await;
    assert_eq!((first.count_dials(), second.count_dials()), (2, 1));
}

#[tokio::test]
async fn idle_connections_to_other_domains_are_limited_and_reopened_on_demand() {
    const PEER_COUNT: u64 = 40;
    const MAX_IDLE_REMOTE_COUNT: u64 = 32;
    let config = Config::default();
    let start_peer = async |domain: &str| {
        let mut options = build_options("127.0.0.1:0", &[]);
        options.domain = Some(domain.parse().unwrap());
        Peer::start(&config, &options).await
    };
    let (mut worker, mut slow_holder) = (start_peer("a").await, start_peer("b").await);
    let mut slow_fetch = worker.open_fetch(slow_holder.get_id(), 1);
    let slow_incoming = slow_holder.accept_fetch().await;
    let mut peers = Vec::new();
    for domain in ["a", "b"] {
        for index in 0..PEER_COUNT {
            let mut peer = start_peer(domain).await;
            // Half of the connections are dialed by the peer, which has also dialed itself once.
            if index % 2 == 1 {
                peer.mesh.preconnect_peers(vec![worker.get_id()]);
                while peer.count_dials() < 2 {
                    sleep(Duration::from_millis(5)).await;
                }
                fetch_one_block(&peer, &mut worker).await;
            }
            fetch_one_block(&worker, &mut peer).await;
            peers.push(peer);
        }
    }
    let expected_count = PEER_COUNT + MAX_IDLE_REMOTE_COUNT + 1;
    let count_connections = || worker.get_metric("kvfleet_shared_fetch_connections");
    let closing = async {
        while count_connections() > expected_count {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TEST_TIMEOUT, closing).await.unwrap();
    sleep(Duration::from_millis(2100)).await;
    assert_eq!(count_connections(), expected_count);

    slow_incoming
        .write_replies(vec![create_reply(1)])
        .await
        .unwrap();
    assert_eq!(slow_fetch.read_reply().await.unwrap(), create_reply(1));
    let dial_count = worker.count_dials();
    let (local_peers, remote_peers) = peers.split_at_mut(PEER_COUNT as usize);
    for peer in local_peers {
        fetch_one_block(&worker, peer).await;
    }
    assert_eq!(worker.count_dials(), dial_count);
    fetch_one_block(&worker, &mut remote_peers[0]).await;
    assert_eq!(worker.count_dials(), dial_count + 1);
}

#[tokio::test]
async fn a_small_fetch_overtakes_a_large_one() {
    const LARGE_BLOCK_COUNT: u32 = 50_000;
    let (reader, mut holder) = Peer::start_pair(&Config::default()).await;
    let mut large = reader.open_fetch(holder.get_id(), LARGE_BLOCK_COUNT);
    let incoming = holder.accept_fetch().await;
    let large_write = tokio::spawn(async move {
        let replies = vec![create_reply(LARGE_BLOCK_COUNT)];
        incoming.write_replies(replies).await.unwrap();
        incoming.finish();
    });
    fetch_one_block(&reader, &mut holder).await;
    assert!(!large_write.is_finished());
    let mut next_index = 0;
    while !large.is_complete() {
        let FetchReply::Blocks {
            first_index,
            blocks,
            ..
        } = large.read_reply().await.unwrap()
        else {
            panic!("expected blocks");
        };
        assert_eq!(first_index, next_index);
        next_index += blocks.len() as u32;
    }
    assert_eq!(next_index, LARGE_BLOCK_COUNT);
}

#[tokio::test]
async fn a_fetch_is_repeated_if_its_idle_connection_is_dead() {
    let config = Config::default();
    let (reader, mut holder) = Peer::start_pair(&config).await;
    fetch_one_block(&reader, &mut holder).await;
    let mut outgoing = reader.open_fetch(holder.get_id(), 1);
    let options = build_options(&holder.get_id().to_string(), &[]);
    holder.mesh.close();
    holder.endpoint.close().await;
    let mut holder = Peer::start(&config, &options).await;
    let (reply, ()) = tokio::join!(outgoing.read_reply(), async {
        let incoming = holder.accept_fetch().await;
        incoming.write_replies(vec![create_reply(1)]).await.unwrap();
    });
    assert_eq!(reply.unwrap(), create_reply(1));
}

#[tokio::test]
async fn a_worker_with_a_wrong_address_is_not_fetched_from_over_its_own_connections() {
    let config = Config::default();
    let mut options = build_options("127.0.0.1:0", &[]);
    let mut other = Peer::start(&config, &options).await;
    // A bound socket that does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    options.advertise = Some(socket.local_addr().unwrap().to_string());
    let misconfigured = Peer::start(&config, &options).await;
    fetch_one_block(&misconfigured, &mut other).await;
    let mut outgoing = other.open_fetch(misconfigured.get_id(), 1);
    assert!(
        timeout(TEST_TIMEOUT, outgoing.read_reply())
            .await
            .unwrap()
            .is_err()
    );
}

#[tokio::test]
async fn a_flow_message_is_written_after_the_tasks_that_were_woken_with_it() {
    let reader_runtime = tokio::runtime::Runtime::new().unwrap();
    let start_peer =
        async || Peer::start(&Config::default(), &build_options("127.0.0.1:0", &[])).await;
    let mut reader = reader_runtime.spawn(start_peer()).await.unwrap();
    let (sender, mut messages) = mpsc::unbounded_channel();
    (reader.mesh).set_flow_handler(move |message| _ = sender.send(message));
    let holder = start_peer().await;
    fetch_one_block(&holder, &mut reader).await;
    // The connection's task must not be runnable yet.
    tokio::task::yield_now().await;

    let message = FlowMessage::Demand(FlowDemand {
        flow: 1,
        sent_bytes: 0,
        ready_bytes: 2048,
        window_bytes: 2048,
    });
    holder.mesh.send_flow_message(reader.get_id(), message);
    let stream_task = tokio::spawn(async move {
        std::thread::sleep(Duration::from_millis(200));
        let was_written = !messages.is_empty();
        (was_written, timeout(TEST_TIMEOUT, messages.recv()).await)
    });
    let result = stream_task.await.unwrap();
    reader_runtime.shutdown_background();
    assert_eq!(result, (false, Ok(Some(message))));
}
