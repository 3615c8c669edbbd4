//! The requests of a pool client of release 0.3.0 against real processes.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use common::{BINARY, KillOnDrop, TestCluster, wait_until};
use kvfleet_protocol::*;
use kvfleet_transport::{HandshakeRequest, HandshakeResponse};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};

const TENANT: &str = "default";

/// Makes the proxies discard their input.
static IS_PARTITIONED: AtomicBool = AtomicBool::new(false);

/// `PoolQuery` and `PoolRequest` with the fields of release 0.3.0, for one key.
#[derive(Serialize)]
enum ReleasedRequest {
    Locate {
        chain: [PoolKey; 1],
    },
    Place {
        chain: [PoolKey; 1],
        blocks: BlockRange,
        byte_count: u64,
    },
    Get {
        keys: [PoolKey; 1],
        first_index: u32,
    },
    Put {
        keys: [PoolKey; 1],
        lengths: [u32; 1],
    },
}

fn read_frame<T: DeserializeOwned>(socket: &mut TcpStream) -> T {
    let (mut bytes, mut byte) = (Vec::new(), [0]);
    loop {
        socket.read_exact(&mut byte).unwrap();
        bytes.extend(byte);
        if let Some((frame, _)) = decode_frame(&bytes, MAX_FRAME_BYTES).unwrap() {
            return frame;
        }
    }
}

/// Returns a new connection on which the answer follows.
fn send_request(address: SocketAddr, request: &ReleasedRequest, payload: &[u8]) -> TcpStream {
    let mut bytes = Vec::new();
    encode_preamble(&mut bytes);
    encode_frame(&HandshakeRequest::Pool { api_key: None }, &mut bytes).unwrap();
    encode_frame(request, &mut bytes).unwrap();
    bytes.extend(payload);
    let mut socket = TcpStream::connect(address).unwrap();
    (socket.set_read_timeout(Some(std::time::Duration::from_secs(30)))).unwrap();
    socket.write_all(&bytes).unwrap();
    socket.read_exact(&mut [0; PREAMBLE_BYTES]).unwrap();
    let response: HandshakeResponse = read_frame::<Result<_, String>>(&mut socket).unwrap();
    assert_eq!(response.tenant.unwrap(), TENANT);
    socket
}

fn place_value(scheduler: SocketAddr, chain: [PoolKey; 1]) -> Option<SocketAddr> {
    let request = ReleasedRequest::Place {
        chain,
        blocks: 0..1,
        byte_count: 3,
    };
    let steps = read_frame::<PoolAnswer>(&mut send_request(scheduler, &request, &[]))?;
    let step = steps.iter().find(|step| !step.blocks.is_empty())?;
    Some(step.sources.first()?.to_address())
}

fn put_value(worker: SocketAddr, keys: [PoolKey; 1], value: &[u8; 3]) -> PutReply {
    let checksum = compute_checksum(derive_pool_chain(TENANT, &keys)[0], value);
    let payload = [&value[..], &checksum.to_le_bytes()].concat();
    let request = ReleasedRequest::Put { keys, lengths: [3] };
    read_frame(&mut send_request(worker, &request, &payload))
}

fn has_holder(scheduler: SocketAddr, chain: [PoolKey; 1]) -> bool {
    let mut socket = send_request(scheduler, &ReleasedRequest::Locate { chain }, &[]);
    read_frame::<PoolAnswer>(&mut socket).is_some_and(|steps| !steps.is_empty())
}

fn get_value(worker: SocketAddr, keys: [PoolKey; 1]) -> Option<[u8; 3]> {
    let (first_index, mut value) = (0, [0; 3]);
    let mut socket = send_request(worker, &ReleasedRequest::Get { keys, first_index }, &[]);
    matches!(read_frame(&mut socket), ReplyFrame::Blocks { .. }).then(|| {
        socket.read_exact(&mut value).unwrap();
        value
    })
}

/// Returns an address whose connections are forwarded to `target`.
fn start_proxy(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else {
                continue;
            };
            for sockets in [[&client, &server], [&server, &client]] {
                let [mut input, mut output] = sockets.map(|socket| socket.try_clone().unwrap());
                std::thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(byte_count @ 1..) = input.read(&mut buffer) {
                        if !IS_PARTITIONED.load(Ordering::SeqCst) {
                            _ = output.write_all(&buffer[..byte_count]);
                        }
                    }
                    _ = output.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

/// Known issue: for 1 s after a put, that client asks the put's worker, whatever the lookup says.
#[test]
#[should_panic(expected = "the get returned the deleted value")]
fn a_put_after_a_deletion_does_not_expose_the_deleted_value() {
    let flags = "--prefill 1 --decode 1 --schedulers 1 --set gateway.drain_delay=0s";
    let cluster = TestCluster::start(&Vec::from_iter(flags.split_whitespace()));
    let scheduler = cluster.get_process("scheduler-0")["address"].as_str();
    let scheduler: SocketAddr = scheduler.unwrap().parse().unwrap();
    let reservation = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    reservation.set_reuse_address(true).unwrap();
    (reservation.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())).unwrap();
    // Only the client reaches this worker without a proxy.
    let worker = reservation.local_addr().unwrap().as_socket().unwrap();
    let advertised_address = start_proxy(worker);
    let arguments = format!(
        "worker --role decode --name lagging --listen {worker} --advertise {advertised_address} \
         --admin-listen 127.0.0.1:0 --schedulers {}",
        start_proxy(scheduler)
    );
    let mut command = Command::new(BINARY);
    let _process = KillOnDrop(command.args(arguments.split_whitespace()).spawn().unwrap());

    let mut key_indexes = 0_u32..;
    let keys = wait_until("a key is placed on that worker", || {
        let keys = [PoolKey::from_bytes(&key_indexes.next()?.to_le_bytes())];
        (place_value(scheduler, keys)? == advertised_address).then_some(keys)
    });
    wait_until("the scheduler lists the value", || {
        put_value(worker, keys, b"old").ok()?;
        (has_holder(scheduler, keys) && get_value(worker, keys).is_some()).then_some(())
    });
    IS_PARTITIONED.store(true, Ordering::SeqCst);
    let response = ureq::delete(format!("{}/v1/cache", cluster.get_gateway_url(0))).call();
    assert_eq!(response.unwrap().status(), 202);

    // This put was placed before the deletion, and its transfer was delayed.
    let is_stored = put_value(worker, keys, b"new").is_ok();
    assert!(!has_holder(scheduler, keys));
    assert!(
        !is_stored || get_value(worker, keys) != Some(*b"old"),
        "the get returned the deleted value"
    );
}
