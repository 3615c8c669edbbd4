//! Endpoints on loopback.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::net::SocketAddr;
use std::time::Duration;

use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{NetworkEvent, NodeId, NodeInfo, Role};
use kvfleet_transport::{BlockMemory, BufferPool, Endpoint, write_certificates};
use tempfile::TempDir;

/// Ends a test that hangs. No test expects to come near it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub fn build_options(listen: &str, schedulers: &[SocketAddr]) -> NodeOptions {
    NodeOptions {
        reloader: Default::default(),
        name: None,
        listen: Some(listen.parse().unwrap()),
        advertise: None,
        zone: None,
        domain: None,
        admin_listen: "127.0.0.1:0".parse().unwrap(),
        schedulers: schedulers.iter().map(ToString::to_string).collect(),
    }
}

pub async fn bind_endpoint(config: &Config, role: Role, schedulers: &[SocketAddr]) -> Endpoint {
    Endpoint::bind(config, &build_options("127.0.0.1:0", schedulers), role)
        .await
        .unwrap()
}

pub fn create_tls_config() -> (Config, TempDir) {
    let directory = TempDir::new().unwrap();
    write_certificates(
        directory.path(),
        &["localhost".to_owned()],
        Duration::from_secs(3600),
    )
    .unwrap();
    let mut config = Config::default();
    config.security.certificate_directory = Some(directory.path().to_owned());
    (config, directory)
}

pub fn create_block_memory(config: &Config) -> BlockMemory {
    let ciphertext = config.encrypts_blocks().then(BufferPool::default);
    BlockMemory::new(BufferPool::default(), ciphertext)
}

pub async fn receive_event(endpoint: &mut Endpoint) -> NetworkEvent {
    tokio::time::timeout(TEST_TIMEOUT, endpoint.receive())
        .await
        .expect("no event arrived")
}

pub async fn expect_connected(endpoint: &mut Endpoint) -> (NodeInfo, Option<u32>) {
    match receive_event(endpoint).await {
        NetworkEvent::Connected {
            peer,
            scheduler_rank,
        } => (*peer, scheduler_rank),
        event => panic!("expected Connected, got {event:?}"),
    }
}

pub async fn expect_disconnected(endpoint: &mut Endpoint, expected: NodeId) {
    match receive_event(endpoint).await {
        NetworkEvent::Disconnected(peer) => assert_eq!(peer, expected),
        event => panic!("expected Disconnected, got {event:?}"),
    }
}
