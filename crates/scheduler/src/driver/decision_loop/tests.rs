//! Single iterations of the loop. The test takes the roles of the relay and of the planner's thread.

use std::time::Instant;

use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{Message, NodeId, NodeInfo, PlanRequest, RequestId, WorkerReport};
use prometheus_client::registry::Registry;

use super::*;

const ROLES: [Role; 3] = [Role::Gateway, Role::Prefill, Role::Decode];

fn get_node_id(role: Role) -> NodeId {
    (0, 0, 1 + role as u16).into()
}

struct Harness {
    decision_loop: DecisionLoop,
    event_sender: mpsc::Sender<EventBatch>,
    request_count: u64,
    report_count: u64,
}

/// What one iteration gave the planner.
#[derive(Debug, Default, PartialEq)]
struct TaskCounts {
    new_requests: usize,
    resumptions: usize,
    reports: usize,
}

impl Harness {
    /// The scheduler is ready, and its workers joined 10 s ago.
    async fn new() -> Self {
        let mut config = Config::default();
        config.scheduler.worker_timeout = Duration::from_secs(20);
        let mut scheduler = Scheduler::new(&config, 1, Timestamp::ZERO, None);
        for role in ROLES {
            let peer = Box::new(NodeInfo {
                id: get_node_id(role),
                role,
                name: role.as_str().to_owned(),
                incarnation: 1,
                location: Default::default(),
                deployment: config.get_deployment(),
            });
            let report = Box::new(WorkerReport {
                profile: Some(config.hardware.scale_to(&config.model)),
                is_snapshot_complete: true,
                ..WorkerReport::default()
            });
            let scheduler_rank = None;
            let events = [
                NetworkEvent::Connected {
                    peer,
                    scheduler_rank,
                },
                NetworkEvent::Received(get_node_id(role), Message::Report(report)),
            ];
            (events.into_iter())
                .for_each(|event| scheduler.handle_network_event(Timestamp::ZERO, event));
        }
        let clock = Clock::start_at(Timestamp::ZERO + Duration::from_secs(10));
        scheduler.handle_timeout(clock.now());
        let address = ([127, 0, 0, 1], 0).into();
        let options = NodeOptions {
            reloader: Default::default(),
            name: None,
            listen: Some(address),
            advertise: None,
            zone: None,
            domain: None,
            admin_listen: address,
            schedulers: Vec::new(),
        };
        let (event_sender, events) = mpsc::channel(1000);
        let (overview, overview_receiver) = watch::channel(Overview::default());
        let decision_loop = DecisionLoop {
            clock,
            scheduler,
            planner: PlannerThread {
                submissions: std::sync::mpsc::channel().0,
                completions: mpsc::unbounded_channel().1,
            },
            gateways: Endpoint::bind(&config, &options, Role::Scheduler)
                .await
                .unwrap(),
            workers: Relay {
                events,
                outputs: mpsc::unbounded_channel().0,
            },
            inspections: mpsc::channel(1).1,
            overview,
            metrics: DecisionMetrics::register(&mut Registry::default(), overview_receiver),
            log_writer: None,
            state: LoopState::default(),
        };
        Self {
            decision_loop,
            event_sender,
            request_count: 0,
            report_count: 0,
        }
    }

    /// Their time of arrival is in the future, so that a slow test lets none of them expire.
    fn queue_requests(&mut self, class: RequestClass, count: usize) {
        let received_at = self.decision_loop.clock.now() + Duration::from_secs(3600);
        for _ in 0..count {
            self.request_count += 1;
            let request = PlanRequest {
                attempt: (RequestId(self.request_count), 1).into(),
                prompt_tokens: 100,
                is_admitted: class == RequestClass::Resumption,
                ..PlanRequest::default()
            };
            let message = Message::PlanRequest(request.into());
            let event = NetworkEvent::Received(get_node_id(Role::Gateway), message);
            self.decision_loop.scheduler.start_event(received_at, event);
        }
    }

    /// Each is a batch of its own.
    fn queue_reports(&mut self, received_at: Instant, count: usize) {
        self.decision_loop.state.reports_read_until =
            self.decision_loop.clock.to_timestamp(received_at);
        for _ in 0..count {
            self.report_count += 1;
            let report = Box::new(WorkerReport {
                sequence_number: self.report_count,
                is_snapshot_complete: true,
                ..WorkerReport::default()
            });
            let event = NetworkEvent::Received(get_node_id(Role::Prefill), Message::Report(report));
            self.event_sender
                .try_send((received_at, vec![event]))
                .unwrap();
        }
    }

    fn run_iteration(&mut self, submitted_count: usize) -> TaskCounts {
        let queued_count = self.decision_loop.workers.events.len();
        self.decision_loop.state.submitted_count = submitted_count;
        self.decision_loop.start_inputs();
        let mut counts = TaskCounts {
            reports: queued_count - self.decision_loop.workers.events.len(),
            ..TaskCounts::default()
        };
        for task in self.decision_loop.scheduler.take_work().0 {
            match task {
                PlannerTask::Decide(_, decision) if decision.located.request.is_resumed() => {
                    counts.resumptions += 1
                }
                PlannerTask::Decide(..) => {
                    assert_eq!(counts.resumptions, 0, "a resumption precedes a new request");
                    counts.new_requests += 1;
                }
                _ => {}
            }
        }
        counts
    }
}

fn create_counts(new_requests: usize, reports: usize, resumptions: usize) -> TaskCounts {
    TaskCounts {
        new_requests,
        resumptions,
        reports,
    }
}

#[tokio::test]
async fn new_requests_and_reports_precede_a_backlog_of_resumptions() {
    let mut harness = Harness::new().await;
    harness.queue_requests(RequestClass::Resumption, 1000);
    harness.queue_requests(RequestClass::New, 3);
    // These cannot become overdue.
    harness.queue_reports(Instant::now() + Duration::from_secs(3600), 30);
    assert_eq!(harness.run_iteration(0), create_counts(3, 24, 2));
    // Half of the planner's queue is reserved for new requests.
    harness.queue_requests(RequestClass::New, 1);
    assert_eq!(harness.run_iteration(5), create_counts(1, 0, 0));
    assert_eq!(harness.run_iteration(4), create_counts(0, 6, 2));
}

#[tokio::test]
async fn a_saturated_loop_drains_overdue_reports_by_count_and_starves_no_resumption() {
    let mut harness = Harness::new().await;
    harness.queue_requests(RequestClass::New, 100);
    harness.queue_requests(RequestClass::Resumption, 100);
    assert_eq!(harness.run_iteration(7), create_counts(8, 0, 1));
    // The clock maps an earlier instant to its start.
    let received_at = Instant::now();
    std::thread::sleep(2 * MAX_REPORT_WAIT);
    harness.queue_reports(received_at, 150);
    assert_eq!(harness.run_iteration(7), create_counts(8, 96, 1));
    assert_eq!(harness.run_iteration(7), create_counts(8, 54, 1));
}
