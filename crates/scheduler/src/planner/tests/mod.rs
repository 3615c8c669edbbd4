//! Tests of the planner against a real index and synthetic reports.

mod admission;
mod baselines;
mod deadlines;
mod decode_admission;
mod flex;
mod idle_fleet;
mod known_issues;
mod load_view;
mod locality;
mod placement;
mod real_engine;
mod resumptions;
mod retries;
pub(super) mod search_effort;
mod shared_links;
mod shared_prefixes;
mod slow_links;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{Config, PolicyName};
use kvfleet_model::mix;
use kvfleet_protocol::{
    AttemptId, BlockKey, BlockRange, ExtentEvent, Location, NodeId, OutputLimits, Plan,
    PlanRequest, RefusalReason, RequestId, Role, TenantId, Tier, Timestamp, WorkerLoad,
    WorkerReport,
};

use super::{Decision, LocatedRequest, Planner, PlannerTask};
use crate::WorkerIndex;
use crate::index::SharedIndex;
use crate::replication::Pool;
use crate::topology::AreaIndex;
use crate::workers::{Severity, Suspension, WorkerState, WorkerTable};

const LIMITS: OutputLimits = OutputLimits {
    max_tokens: 2048,
    min_tokens: 0,
    ignore_eos: false,
};

/// One worker's load as the planner sees it, bookings included.
#[derive(Debug)]
struct WorkerSummary {
    /// The learned prefill speed, relative to the worker's profile.
    relative_speed: f64,
    prefill_backlog_seconds: f64,
    /// The committed share of the decode memory.
    decode_memory_share: f64,
    egress_load: f64,
    ssd_backlog_seconds: f64,
}

/// Prefill workers have the first indices.
struct Harness {
    planner: Planner,
    index: SharedIndex,
    workers: WorkerTable,
    pool: Pool,
    /// That of the workers that are added next.
    location: Location,
    /// That of the gateway that sends the next requests.
    gateway_zone: Option<AreaIndex>,
    now: Timestamp,
    request_count: u64,
    prefill_tokens_per_second: f64,
}

fn get_id(worker: WorkerIndex) -> NodeId {
    SocketAddr::from(([127, 0, 0, 1], 1000 + worker as u16)).into()
}

fn get_index(id: NodeId) -> WorkerIndex {
    u32::from(id.to_address().port()) - 1000
}

fn create_config(name: PolicyName) -> Config {
    let mut config = Config::default();
    config.policy.name = name;
    config
}

impl Harness {
    fn new(name: PolicyName, prefill_count: u32, decode_count: u32) -> Self {
        Self::with_config(&create_config(name), prefill_count, decode_count)
    }

    fn with_config(config: &Config, prefill_count: u32, decode_count: u32) -> Self {
        let mut harness = Self {
            planner: Planner::new(config, 1),
            index: SharedIndex::new(Default::default()),
            workers: WorkerTable::default(),
            pool: Pool::new(config, 2),
            now: Timestamp::ZERO + Duration::from_secs(100),
            location: Location::default(),
            gateway_zone: None,
            request_count: 0,
            prefill_tokens_per_second: config
                .hardware
                .scale_to(&config.model)
                .prefill_tokens_per_second,
        };
        harness.add_workers(config, prefill_count, decode_count);
        harness
    }

    fn add_workers(&mut self, config: &Config, prefill_count: u32, decode_count: u32) {
        let profile = config.hardware.scale_to(&config.model);
        for worker in 0..prefill_count + decode_count {
            let role = if worker < prefill_count {
                Role::Prefill
            } else {
                Role::Decode
            };
            self.add_worker(role, &profile);
        }
    }

    fn add_worker(&mut self, role: Role, profile: &kvfleet_protocol::WorkerProfile) {
        let id = get_id(self.workers.get_count() as WorkerIndex);
        let worker = self.workers.insert(id, 0, role, &self.location);
        self.index.write().add_worker(worker);
        self.execute_task(PlannerTask::AddWorker(
            worker,
            self.workers[worker],
            profile.clone().into(),
        ));
        self.pool
            .add_worker(worker, self.workers[worker].location, profile);
        self.update_state(worker, |state| state.suspension = None);
    }

    fn update_state(&mut self, worker: WorkerIndex, change: impl FnOnce(&mut WorkerState)) {
        self.workers.update_state(worker, change);
        while let Some(worker) = self.workers.poll_change() {
            self.execute_task(PlannerTask::ApplyState(worker, self.workers[worker]));
        }
    }

    /// Requests for one `document` share their blocks.
    fn create_request(&mut self, document: u64, prompt_tokens: u32) -> PlanRequest {
        self.request_count += 1;
        let create_key = |block: u32| {
            let low = mix(mix(document) ^ u64::from(block));
            BlockKey::from_bits(u128::from(mix(low)) << 64 | u128::from(low))
        };
        PlanRequest {
            attempt: AttemptId {
                request: RequestId(self.request_count),
                number: 0,
            },
            chain: (0..prompt_tokens / 512).map(create_key).collect(),
            prompt_tokens,
            limits: LIMITS,
            first_token_budget: Duration::from_secs(2),
            deadline_after: Duration::from_secs(112),
            ..PlanRequest::default()
        }
    }

    fn store_blocks(
        &mut self,
        worker: WorkerIndex,
        request: &PlanRequest,
        blocks: BlockRange,
        tier: Tier,
    ) {
        let keys = &request.chain[blocks.start as usize..blocks.end as usize];
        let event = ExtentEvent::Stored {
            tier,
            head: keys[0].to_head_fingerprint(),
            root: request.chain[0].to_fingerprint(),
            first_index: blocks.start,
            offset: 0,
            fingerprints: keys.iter().map(|key| key.to_fingerprint()).collect(),
            is_home: true,
            has_lifetime: false,
        };
        self.index.write().apply_event(worker, event);
    }

    fn execute_task(&mut self, mut task: PlannerTask) -> PlannerTask {
        (self.planner).execute_tasks(std::slice::from_mut(&mut task), &self.index, &|| self.now);
        task
    }

    fn locate_request(&mut self, request: &PlanRequest) -> LocatedRequest {
        let excluded = request.excluded_workers.iter().copied().collect();
        let (request, index) = (request.clone().into(), self.index.read());
        LocatedRequest {
            gateway_zone: self.gateway_zone,
            ..LocatedRequest::new(request, 0, self.now, excluded, &index)
        }
    }

    fn decide_request(&mut self, request: &PlanRequest) -> Box<Decision> {
        let decision = Decision::new(self.locate_request(request)).into();
        let PlannerTask::Decide(_, decision) =
            self.execute_task(PlannerTask::Decide(get_id(0), decision))
        else {
            unreachable!("a task keeps its kind");
        };
        decision
    }

    /// Returns a plan that no gateway has admitted.
    fn propose_plan(&mut self, request: &PlanRequest) -> Result<Arc<Plan>, RefusalReason> {
        let mut decision = self.decide_request(request);
        if let (Ok(plan), Some(prices)) = (&mut decision.result, &decision.prices) {
            let lookup = &decision.located.lookup;
            (self.pool).prepare_plan(self.now, request, lookup, prices, &self.workers, plan);
        }
        decision.result.map(Arc::new)
    }

    fn share_plan(&mut self, request: &PlanRequest, plan: &Plan) {
        let located = self.locate_request(request).into();
        self.execute_task(PlannerTask::BookShared(located, plan.clone().into()));
    }

    fn plan(&mut self, request: &PlanRequest) -> Result<Arc<Plan>, RefusalReason> {
        let plan = self.propose_plan(request)?;
        self.execute_task(PlannerTask::Admit(request.attempt));
        self.pool.handle_admitted(self.now, request.attempt);
        assert_valid_plan(request, &plan);
        Ok(plan)
    }

    fn plan_document(
        &mut self,
        document: u64,
        prompt_tokens: u32,
    ) -> Result<Arc<Plan>, RefusalReason> {
        let request = self.create_request(document, prompt_tokens);
        self.plan(&request)
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.planner.handle_tick(self.now);
    }

    fn send_report(&mut self, worker: WorkerIndex, age: Duration, report: &WorkerReport) {
        self.planner
            .handle_report(self.now, worker, self.now - age, report);
    }

    fn report_decode_tokens(&mut self, worker: WorkerIndex, running_context_tokens: u64) {
        let attempt = AttemptId {
            request: RequestId(u64::MAX),
            number: 0,
        };
        let report = WorkerReport {
            load: WorkerLoad {
                running_context_tokens,
                ..WorkerLoad::default()
            },
            updates: vec![kvfleet_protocol::AttemptUpdate::Reserved {
                tenant: Default::default(),
                attempt,
                prompt_tokens: 1,
                limits: LIMITS,
            }],
            ..WorkerReport::default()
        };
        self.send_report(worker, Duration::ZERO, &report);
    }

    fn get_summary(&self, worker: WorkerIndex) -> WorkerSummary {
        let (now, view) = (self.now.as_secs_f64(), &self.planner.fleet[worker]);
        WorkerSummary {
            relative_speed: 1.0
                / (view.prefill.speed.get_seconds_per_token(0.0) * self.prefill_tokens_per_second),
            prefill_backlog_seconds: view.prefill.get_free_time(now) - now,
            decode_memory_share: view.decode.get_committed_tokens() / view.decode.memory_tokens,
            egress_load: view.egress.predict_utilization(now, 0.0),
            ssd_backlog_seconds: view.ssd.get_backlog_seconds(now),
        }
    }
}

/// Checks what `Plan` and `Assignment` document.
fn assert_valid_plan(request: &PlanRequest, plan: &Plan) {
    let block_count = request.chain.len() as u32;
    assert!((1..=kvfleet_protocol::MAX_PREFILL_SEGMENTS).contains(&plan.prefill.len()));
    assert!(
        plan.prefill
            .is_sorted_by(|first, second| first.block_count < second.block_count)
    );
    assert_eq!(plan.prefill.last().unwrap().block_count, block_count);
    assert_eq!(plan.decode.block_count, block_count);
    let mut participants = Vec::new();
    for assignment in plan.prefill.iter().chain([&plan.decode]) {
        assert!(!participants.contains(&assignment.worker));
        assert!(!request.excluded_workers.contains(&assignment.worker));
        assert!(!request.busy_workers.contains(&assignment.worker));
        participants.push(assignment.worker);
        assert!(
            assignment
                .fetches
                .is_sorted_by(|first, second| first.blocks.end <= second.blocks.start)
        );
        for step in &assignment.fetches {
            assert!(!step.blocks.is_empty() && step.blocks.end <= assignment.block_count);
            assert!(
                step.sources
                    .iter()
                    .all(|source| !request.excluded_workers.contains(source))
            );
        }
    }
}

/// Returns the range and the first source of each of the assignment's steps.
fn list_first_sources(assignment: &kvfleet_protocol::Assignment) -> Vec<(BlockRange, WorkerIndex)> {
    assignment
        .fetches
        .iter()
        .map(|step| (step.blocks.clone(), get_index(step.sources[0])))
        .collect()
}

#[track_caller]
fn assert_close(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}
