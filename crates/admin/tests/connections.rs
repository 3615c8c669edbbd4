use std::time::Duration;

use axum::Router;
use kvfleet_admin::{AdminClient, AdminServer};
use kvfleet_config::SecurityConfig;
use prometheus_client::registry::Registry;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

#[tokio::test]
async fn the_connection_limit_closes_the_oldest_and_admits_a_probe() {
    let server = AdminServer::bind(
        "127.0.0.1:0".parse().unwrap(),
        &SecurityConfig::default(),
        &Default::default(),
    )
    .await
    .unwrap();
    let address = server.get_address().unwrap();
    tokio::spawn(server.serve(|| true, Registry::default(), Router::new()));
    let mut idle_sockets = Vec::new();
    for _ in 0..128 {
        idle_sockets.push(TcpStream::connect(address).await.unwrap());
    }
    let health = AdminClient::new(None)
        .get_text(&format!("http://{address}"), "/health")
        .await;
    assert_eq!(health.unwrap(), "ok\n");
    let mut buffer = [0];
    let result =
        tokio::time::timeout(Duration::from_secs(30), idle_sockets[0].read(&mut buffer)).await;
    assert_eq!(result.unwrap().unwrap(), 0);
}
