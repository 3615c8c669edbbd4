//! The control network on real sockets.

mod common;

use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::{
    AnswerDeltas, BlockKey, MAX_FRAME_BYTES, MembershipUpdate, Message, NetworkCommand,
    NetworkEvent, NodeId, PoolOrder, Role,
};
use kvfleet_transport::{Connection, Endpoint, HandshakeRequest, bind_listener};
use tokio::net::TcpStream;
use tokio::time::timeout;

use common::*;

/// Returns a scheduler and a worker that have both seen the connection.
async fn connect_pair(config: &Config) -> (Endpoint, Endpoint) {
    let mut scheduler = bind_endpoint(config, Role::Scheduler, &[]).await;
    let mut worker = bind_endpoint(config, Role::Prefill, &[scheduler.get_listen_address()]).await;
    assert_eq!(
        expect_connected(&mut worker).await,
        (scheduler.get_info().clone(), Some(0))
    );
    assert_eq!(
        expect_connected(&mut scheduler).await,
        (worker.get_info().clone(), None)
    );
    (scheduler, worker)
}

async fn expect_ping(endpoint: &mut Endpoint, expected: u64) {
    match receive_event(endpoint).await {
        NetworkEvent::Received(_, message) => assert_eq!(message, Message::Ping(expected)),
        event => panic!("expected a ping, got {event:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_arrive_in_order_and_close_delivers_the_rest() {
    let (tls_config, _directory) = create_tls_config();
    for config in [Config::default(), tls_config] {
        let (mut scheduler, mut worker) = connect_pair(&config).await;
        let (scheduler_id, worker_id) = (scheduler.get_info().id, worker.get_info().id);
        for value in 0..20_000 {
            scheduler.execute(NetworkCommand::Send(worker_id, Message::Ping(value)));
            worker.execute(NetworkCommand::Send(scheduler_id, Message::Ping(value)));
        }
        worker.close().await;
        for value in 0..20_000 {
            expect_ping(&mut scheduler, value).await;
        }
        expect_disconnected(&mut scheduler, worker_id).await;
    }
}

#[tokio::test]
async fn a_restarted_scheduler_is_dialed_again_by_host_name() {
    let config = Config::default();
    let scheduler = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let (address, first_info) = (scheduler.get_listen_address(), scheduler.get_info().clone());
    let mut options = build_options("127.0.0.1:0", &[]);
    options.schedulers = vec![format!("localhost:{}", address.port())];
    let mut worker = Endpoint::bind(&config, &options, Role::Decode)
        .await
        .unwrap();
    expect_connected(&mut worker).await;
    scheduler.close().await;
    expect_disconnected(&mut worker, first_info.id).await;
    let options = build_options(&address.to_string(), &[]);
    let _restarted = Endpoint::bind(&config, &options, Role::Scheduler)
        .await
        .unwrap();
    let (info, _) = expect_connected(&mut worker).await;
    assert_eq!(info.id, first_info.id);
    assert_ne!(info.incarnation, first_info.incarnation);
}

#[tokio::test]
async fn reset_reconnects_and_forget_does_not() {
    let config = Config::default();
    let mut gateway = bind_endpoint(&config, Role::Gateway, &[]).await;
    let mut worker = bind_endpoint(&config, Role::Decode, &[]).await;
    let (gateway_id, worker_id) = (gateway.get_info().id, worker.get_info().id);
    gateway.execute(NetworkCommand::Send(worker_id, Message::Ping(1)));
    gateway.execute(NetworkCommand::Dial(worker_id));
    for is_last_round in [false, true] {
        expect_connected(&mut gateway).await;
        expect_connected(&mut worker).await;
        gateway.execute(NetworkCommand::Send(worker_id, Message::Ping(2)));
        expect_ping(&mut worker, 2).await;
        match is_last_round {
            false => worker.execute(NetworkCommand::Reset(gateway_id)),
            true => gateway.execute(NetworkCommand::Forget(worker_id)),
        }
        expect_disconnected(&mut gateway, worker_id).await;
        expect_disconnected(&mut worker, gateway_id).await;
    }
    assert!(
        timeout(Duration::from_millis(700), worker.receive())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn a_silent_handshake_is_retried_through_a_proxy_from_the_listen_ip() {
    let config = Config::default();
    let proxy = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let proxy_address = proxy.local_addr().unwrap();
    let mut options = build_options("127.0.0.1:0", &[]);
    options.advertise = Some(proxy_address.to_string());
    let scheduler = Endpoint::bind(&config, &options, Role::Scheduler)
        .await
        .unwrap();
    let options = build_options("127.0.0.9:0", &[proxy_address]);
    let mut worker = Endpoint::bind(&config, &options, Role::Prefill)
        .await
        .unwrap();

    let (_blackholed, source) = proxy.accept().await.unwrap();
    assert_eq!(source.ip(), worker.get_listen_address().ip());
    let (mut incoming, _) = timeout(TEST_TIMEOUT, proxy.accept())
        .await
        .unwrap()
        .unwrap();
    let mut outgoing = TcpStream::connect(scheduler.get_listen_address())
        .await
        .unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await });
    assert_eq!(
        expect_connected(&mut worker).await.0.id,
        proxy_address.into()
    );
}

#[tokio::test]
async fn only_a_confirmed_connection_replaces_the_current_one() {
    let config = Config::default();
    let (mut scheduler, mut worker) = connect_pair(&config).await;
    let mut node = worker.get_info().clone();
    node.incarnation ^= 1;
    let handshake = HandshakeRequest::Control {
        node: node.clone(),
        model: (&config.model).into(),
    };
    let mut connection = worker
        .get_connector()
        .connect(scheduler.get_listen_address(), &handshake)
        .await
        .unwrap();
    connection.read_handshake_response().await.unwrap();
    worker.execute(NetworkCommand::Send(
        scheduler.get_info().id,
        Message::Ping(1),
    ));
    expect_ping(&mut scheduler, 1).await;

    connection.queue_frame(&()).unwrap();
    // A message of a later version is skipped.
    connection.queue_frame(&"LaterMessage").unwrap();
    connection.queue_frame(&Message::Ping(2)).unwrap();
    connection.flush().await.unwrap();
    expect_disconnected(&mut scheduler, node.id).await;
    assert_eq!(expect_connected(&mut scheduler).await.0, node);
    expect_ping(&mut scheduler, 2).await;
}

/// Returns a scheduler, its peer's id, and the peer's connection, which no task reads.
async fn connect_idle_peer() -> (Endpoint, NodeId, Connection) {
    let config = Config::default();
    let mut scheduler = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let gateway = bind_endpoint(&config, Role::Gateway, &[]).await;
    let peer = gateway.get_info().id;
    let handshake = HandshakeRequest::Control {
        node: gateway.get_info().clone(),
        model: (&config.model).into(),
    };
    let mut connection = gateway
        .get_connector()
        .connect(scheduler.get_listen_address(), &handshake)
        .await
        .unwrap();
    connection.read_handshake_response().await.unwrap();
    connection.queue_frame(&()).unwrap();
    connection.flush().await.unwrap();
    expect_connected(&mut scheduler).await;
    (scheduler, peer, connection)
}

#[tokio::test]
async fn excess_orders_are_dropped_and_their_connection_stays_open() {
    // The first case exceeds the limit on bytes, and the second the limit on messages.
    for (block_count, order_count) in [(6000, 300), (0, 140_000)] {
        let (mut scheduler, peer, mut connection) = connect_idle_peer().await;
        let order = Message::PoolOrder(Box::new(PoolOrder::Drop {
            chain: vec![BlockKey::from_bits(u128::MAX); block_count].into(),
            blocks: 0..0,
            includes_home: false,
        }));
        for value in 0..3 {
            for _ in 0..order_count {
                scheduler.execute(NetworkCommand::Send(peer, order.clone()));
            }
            scheduler.execute(NetworkCommand::Send(peer, Message::Ping(value)));
            tokio::task::yield_now().await;
        }
        let (mut ping_count, mut received_order_count) = (0, 0);
        while ping_count < 3 {
            let frame = timeout(TEST_TIMEOUT, connection.read_frame(MAX_FRAME_BYTES));
            match frame.await.unwrap().unwrap() {
                Message::Ping(_) => ping_count += 1,
                _ => received_order_count += 1,
            }
        }
        assert!((1..3 * order_count).contains(&received_order_count));
        assert!(scheduler.try_receive().is_none());
    }
}

#[tokio::test]
async fn bulk_messages_wait_for_a_slow_peer_and_keep_their_order() {
    const PART_COUNT: u32 = 100;
    let (mut scheduler, peer, mut connection) = connect_idle_peer().await;
    let create_messages = |first_index| {
        let part = AnswerDeltas {
            attempt: Default::default(),
            first_index,
            deltas: vec!["a".repeat(1 << 19)],
        };
        [
            Message::AnswerDeltas(part.into()),
            Message::Ping(first_index.into()),
        ]
    };
    for message in (0..PART_COUNT).flat_map(create_messages) {
        scheduler.execute(NetworkCommand::Send(peer, message));
        tokio::task::yield_now().await;
    }
    for expected in (0..PART_COUNT).flat_map(create_messages) {
        let frame = timeout(
            TEST_TIMEOUT,
            connection.read_frame::<Message>(MAX_FRAME_BYTES),
        );
        assert!(frame.await.unwrap().unwrap() == expected);
    }
    assert!(scheduler.try_receive().is_none());
}

#[tokio::test]
async fn a_peer_that_does_not_read_is_disconnected() {
    let (mut scheduler, peer, _connection) = connect_idle_peer().await;
    // Each message has about 1 MB.
    let update = MembershipUpdate {
        added: vec![peer; 90_000],
        removed: Vec::new(),
    };
    for _ in 0..100 {
        scheduler.execute(NetworkCommand::Send(
            peer,
            Message::Membership(update.clone()),
        ));
        tokio::task::yield_now().await;
        if let Some(event) = scheduler.try_receive() {
            return assert!(matches!(event, NetworkEvent::Disconnected(_)), "{event:?}");
        }
    }
    panic!("100 MB were queued for a peer that does not read");
}

#[tokio::test]
async fn invalid_options_name_their_cause() {
    let get_error = async |config: &Config, options| {
        format!(
            "{:#}",
            Endpoint::bind(config, &options, Role::Prefill)
                .await
                .err()
                .unwrap()
        )
    };
    let mut config = Config::default();
    let error = get_error(&config, build_options("0.0.0.0:0", &[])).await;
    assert!(
        error.contains("beyond loopback") && error.contains("kvfleet certs"),
        "{error}"
    );
    let mut options = build_options("127.0.0.1:0", &[]);
    options.schedulers = vec!["localhost".to_owned()];
    assert!(
        get_error(&config, options)
            .await
            .contains("\"localhost\" is not HOST:PORT")
    );
    let mut options = build_options("127.0.0.1:0", &[]);
    options.advertise = Some("0.0.0.0:7000".to_owned());
    assert!(
        get_error(&config, options)
            .await
            .contains("set --advertise")
    );
    let empty_directory = tempfile::tempdir().unwrap();
    config.security.certificate_directory = Some(empty_directory.path().to_owned());
    assert!(
        get_error(&config, build_options("127.0.0.1:0", &[]))
            .await
            .contains("ca.pem")
    );
}

#[tokio::test]
async fn a_reload_keeps_the_connection_of_a_scheduler_that_changes_rank() {
    let initial = Config::default();
    let mut schedulers = Vec::new();
    for _ in 0..3 {
        schedulers.push(bind_endpoint(&initial, Role::Scheduler, &[]).await);
    }
    let addresses: Vec<_> = schedulers
        .iter()
        .map(Endpoint::get_listen_address)
        .collect();
    let options = build_options("127.0.0.1:0", &addresses[..2]);
    let mut gateway = Endpoint::bind(&initial, &options, Role::Gateway)
        .await
        .unwrap();
    expect_connected(&mut gateway).await;
    expect_connected(&mut gateway).await;

    let mut config = initial.clone();
    config.scheduler.addresses = addresses[1..].iter().map(ToString::to_string).collect();
    options
        .reloader
        .reload_config(&initial, Ok(config))
        .unwrap();
    expect_disconnected(&mut gateway, schedulers[0].get_info().id).await;
    let event = receive_event(&mut gateway).await;
    let kept_id = schedulers[1].get_info().id;
    assert!(
        matches!(event, NetworkEvent::SchedulerRankChanged { peer, rank: 0 } if peer == kept_id),
        "{event:?}"
    );
    assert_eq!(
        expect_connected(&mut gateway).await,
        (schedulers[2].get_info().clone(), Some(1))
    );
    assert!(gateway.is_connected(kept_id));
}

#[tokio::test]
async fn only_the_workers_of_a_scheduler_move_to_its_second_endpoint() {
    let config = Config::default();
    let mut scheduler = bind_endpoint(&config, Role::Scheduler, &[]).await;
    let mut workers = scheduler.split_off_workers();
    let options = build_options("127.0.0.1:0", &[scheduler.get_listen_address()]);
    let mut peers = Vec::new();
    for role in [Role::Decode, Role::Gateway, Role::Scheduler] {
        let peer = Endpoint::bind_and_dial(&config, &options, role, true, None).await;
        peers.push(peer.unwrap());
        let endpoint = match role.is_worker() {
            true => &mut workers,
            false => &mut scheduler,
        };
        assert_eq!(expect_connected(endpoint).await.0.role, role);
    }
}
