//! Expected failures for the README's known issues.

use std::io::{BufReader, Read};
use std::net::TcpListener;
use std::time::Duration;

use kvfleet_client::{PoolClient, PoolClientOptions};

/// Known issue: without certificates, a client cannot tell a node from another listener.
#[test]
#[should_panic(expected = "the listener has received the API key")]
fn a_listener_on_the_port_of_a_node_receives_no_api_key() {
    const API_KEY: &str = "the-key-of-a-tenant";
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = PoolClientOptions {
        api_key: Some(API_KEY.to_owned()),
        timeout: Duration::from_secs(30),
        ..PoolClientOptions::new([listener.local_addr().unwrap().to_string()])
    };
    std::thread::spawn(|| PoolClient::connect(options).map(drop));
    let (socket, mut received) = (listener.accept().unwrap().0, Vec::new());
    // The client closes the connection at its timeout.
    for byte in BufReader::new(socket).bytes() {
        received.push(byte.unwrap());
        assert!(
            !received.ends_with(API_KEY.as_bytes()),
            "the listener has received the API key"
        );
    }
}
