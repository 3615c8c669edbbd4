//! Which failures a pool client reports as permanent.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use kvfleet_client::{PoolClient, PoolClientOptions, PoolError};
use kvfleet_protocol::{encode_frame, encode_preamble};

#[test]
fn a_corrupt_reply_of_a_scheduler_is_a_retryable_error() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = PoolClientOptions {
        timeout: Duration::from_secs(30),
        ..PoolClientOptions::new([listener.local_addr().unwrap().to_string()])
    };
    let mut reply = Vec::new();
    encode_preamble(&mut reply);
    encode_frame(&"a reply", &mut reply).unwrap();
    *reply.last_mut().unwrap() ^= 1;
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            // Closing with unread input would reset the connection.
            _ = socket.write_all(&reply);
            _ = socket.read_to_end(&mut Vec::new());
        }
    });
    let error = PoolClient::connect(options).err().unwrap();
    assert!(error.to_string().contains("checksum"), "{error}");
    assert!(
        !matches!(error, PoolError::Rejected { .. }),
        "a corrupt reply is a permanent rejection: {error}"
    );
}
