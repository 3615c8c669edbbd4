//! The scheduler's threads, on loopback.

mod common;

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{
    AttemptId, Message, NetworkCommand, NetworkEvent, PlanRequest, RequestId, Role, WorkerReport,
};
use kvfleet_transport::Endpoint;
use tokio_util::sync::CancellationToken;

/// Ends a test that hangs.
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

fn create_options(listen: Option<SocketAddr>, scheduler: SocketAddr) -> NodeOptions {
    NodeOptions {
        reloader: Default::default(),
        name: None,
        listen,
        advertise: None,
        zone: None,
        domain: None,
        admin_listen: "127.0.0.1:0".parse().unwrap(),
        schedulers: vec![scheduler.to_string()],
    }
}

async fn receive_event(endpoint: &mut Endpoint) -> NetworkEvent {
    let event = tokio::time::timeout(TEST_TIMEOUT, endpoint.receive()).await;
    event.expect("no event arrived")
}

#[tokio::test]
async fn a_burst_that_fills_the_planners_queue_gets_one_plan_for_each_request() {
    const REQUEST_COUNT: u64 = 200;
    let mut config = Config::default();
    // The workers report only once.
    config.scheduler.worker_timeout = TEST_TIMEOUT;
    let address = TcpListener::bind("127.0.0.1:0")
        .and_then(|listener| listener.local_addr())
        .unwrap();
    let (options, shutdown) = (
        create_options(Some(address), address),
        CancellationToken::new(),
    );
    let scheduler_task = tokio::spawn(kvfleet_scheduler::run_scheduler(
        config.clone(),
        options,
        None,
        shutdown.clone(),
    ));
    let (options, mut workers) = (create_options(None, address), Vec::new());
    let create_command = |message| NetworkCommand::Send(address.into(), message);
    for role in [Role::Prefill, Role::Decode] {
        let mut worker = Endpoint::bind(&config, &options, role).await.unwrap();
        let event = receive_event(&mut worker).await;
        assert!(matches!(event, NetworkEvent::Connected { .. }));
        worker.execute(create_command(Message::Report(Box::new(WorkerReport {
            profile: Some(common::harness::create_profile()),
            ..WorkerReport::default()
        }))));
        workers.push(worker);
    }
    let mut gateway = Endpoint::bind(&config, &options, Role::Gateway)
        .await
        .unwrap();
    while !matches!(
        receive_event(&mut gateway).await,
        NetworkEvent::Received(_, Message::SchedulerHeartbeat(heartbeat)) if heartbeat.is_ready
    ) {}

    for id in 0..REQUEST_COUNT {
        // A request that was admitted on credit is never refused.
        let request = PlanRequest {
            attempt: AttemptId {
                request: RequestId(id),
                number: 0,
            },
            chain: common::extend_chain(&[], id, 2).into(),
            prompt_tokens: 1100,
            is_admitted: true,
            is_credited: true,
            ..PlanRequest::default()
        };
        gateway.execute(create_command(Message::PlanRequest(request.into())));
    }
    let mut open_ids = BTreeSet::from_iter(0..REQUEST_COUNT);
    while !open_ids.is_empty() {
        if let NetworkEvent::Received(_, Message::PlanReply(reply)) =
            receive_event(&mut gateway).await
        {
            assert!(open_ids.remove(&reply.attempt.request.0));
            assert_eq!(
                reply.result.unwrap().decode.worker,
                workers[1].get_info().id
            );
        }
    }
    shutdown.cancel();
    scheduler_task.await.unwrap().unwrap();
}
