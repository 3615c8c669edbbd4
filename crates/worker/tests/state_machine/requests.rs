//! The requests and plans that tests submit.

use std::net::SocketAddr;
use std::time::Duration;

use kvfleet_protocol::*;

pub const GATEWAY: usize = 1000;
pub const SCHEDULER: usize = 1001;

pub fn to_node_id(index: usize) -> NodeId {
    SocketAddr::from(([127, 0, 0, 1], index as u16)).into()
}

pub fn to_index(node: NodeId) -> usize {
    node.to_address().port().into()
}

pub fn create_connection(index: usize, role: Role, scheduler_rank: Option<u32>) -> NetworkEvent {
    let peer = Box::new(NodeInfo {
        id: to_node_id(index),
        role,
        name: String::new(),
        incarnation: 0,
        location: Default::default(),
        deployment: Default::default(),
    });
    NetworkEvent::Connected {
        peer,
        scheduler_rank,
    }
}

pub fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Prompts with the same `document` share their first `min(token_count)` tokens.
pub fn create_tokens(document: u32, token_count: u32) -> Vec<u32> {
    (0..token_count)
        .map(|index| document * 1_000_003 + index)
        .collect()
}

pub fn create_assignment(
    worker: usize,
    block_count: u32,
    steps: &[(BlockRange, &[usize])],
) -> Assignment {
    let to_step = |(blocks, sources): &(BlockRange, &[usize])| FetchStep {
        blocks: blocks.clone(),
        sources: sources.iter().copied().map(to_node_id).collect(),
    };
    Assignment {
        ready_after: Duration::ZERO,
        worker: to_node_id(worker),
        block_count,
        fetches: steps.iter().map(to_step).collect(),
        retention: Retention::Home,
        remote_sources: Vec::new(),
        home_ranges: Vec::new(),
        due_after: milliseconds(2000),
    }
}

/// What the gateway sends for one request.
pub struct Request {
    /// `None` for that of the cluster.
    pub deployment: Option<DeploymentId>,
    pub tenant: TenantId,
    pub owner: BlockOwner,
    pub log_position: Option<LogPosition>,
    pub tokens: Vec<u32>,
    pub limits: OutputLimits,
    pub plan: Plan,
    pub deadline_after: Duration,
}

impl Request {
    /// `prefill` fetches by `steps` and computes the rest, and `decode` fetches from it.
    pub fn new(
        tokens: Vec<u32>,
        prefill: usize,
        steps: &[(BlockRange, &[usize])],
        decode: usize,
    ) -> Self {
        let block_count = tokens.len() as u32 / 512;
        Self {
            deployment: None,
            tenant: TenantId::default(),
            owner: BlockOwner::default(),
            log_position: None,
            tokens,
            limits: OutputLimits {
                max_tokens: 5,
                min_tokens: 0,
                ignore_eos: true,
            },
            plan: Plan {
                prefill: vec![create_assignment(prefill, block_count, steps)],
                decode: create_assignment(decode, block_count, &[(0..block_count, &[prefill])]),
                cached_blocks: 0,
                in_flight_blocks: None,
                history: Default::default(),
                lifetime_copies: Vec::new(),
                service_tier: Default::default(),
                is_admission_checked: true,
                preempted_tenant: None,
                predicted_first_token_after: Duration::ZERO,
                first_token_limit: Duration::from_secs(30),
            },
            deadline_after: Duration::from_secs(120),
        }
    }

    pub fn with_max_tokens(mut self, max_tokens: u32) -> Self {
        self.limits.max_tokens = max_tokens;
        self
    }

    pub fn list_workers(&self) -> Vec<usize> {
        self.plan
            .prefill
            .iter()
            .chain([&self.plan.decode])
            .map(|assignment| to_index(assignment.worker))
            .collect()
    }
}

/// What the gateway has received for one request.
#[derive(Debug, Default)]
pub struct Record {
    pub submitted_at: Timestamp,
    pub accepted_count: usize,
    pub finished_segment_count: usize,
    pub rejection: Option<RejectionReason>,
    pub abort: Option<AbortReason>,
    pub has_prefill_started: bool,
    pub computed_tokens: u32,
    pub tokens: Vec<u32>,
    /// When each run of tokens arrived, relative to the submission.
    pub run_times: Vec<Duration>,
    pub finish_reason: Option<FinishReason>,
}

/// A scheduler's answer to a worker's connection, which starts its reports.
pub fn create_empty_log(scheduler: usize) -> NetworkEvent {
    let batch = LogBatch {
        verified_generation: Some(0),
        ..LogBatch::default()
    };
    let message = Message::Deletion(Box::new(DeletionMessage::Records(batch)));
    NetworkEvent::Received(to_node_id(scheduler), message)
}
