//! A ring of recent decisions.

use std::collections::VecDeque;
use std::net::SocketAddr;

use kvfleet_protocol::{AttemptId, NodeId, Plan, PlanRequest, RefusalReason, RequestId, Timestamp};
use serde::Serialize;
use smallvec::SmallVec;

use crate::planner::{Explanation, ShedCause};

/// A plan can be admitted and then cancelled.
const STATE_CHANGES_PER_DECISION: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PlanState {
    /// The gateway has neither admitted nor cancelled it.
    Proposed,
    Admitted,
    /// Another scheduler answered first, a worker rejected it, or the request ended early.
    Cancelled,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "decision", rename_all = "lowercase")]
pub enum DecisionResult {
    Placed {
        state: PlanState,
        prefill_workers: SmallVec<[SocketAddr; 1]>,
        decode_worker: SocketAddr,
    },
    Refused {
        reason: RefusalReason,
    },
}

/// One element of the array at `/requests/<id>`.
#[derive(Clone, Debug, Serialize)]
pub struct DecisionRecord {
    pub attempt: u32,
    /// The scheduler's uptime.
    pub decided_at_seconds: f64,
    pub prompt_tokens: u32,
    #[serde(skip)]
    pub(crate) deployment: kvfleet_protocol::DeploymentId,
    pub max_tokens: u32,
    pub priority: i64,
    pub is_resumed: bool,
    #[serde(flatten)]
    pub result: DecisionResult,
    /// Absent if the request was refused without a plan being tried.
    pub explanation: Option<Explanation>,
}

impl DecisionRecord {
    /// Returns sentences whose subject is the scheduler.
    pub(crate) fn describe_decision(
        &self,
        block_tokens: u32,
        get_worker_name: impl Fn(SocketAddr) -> String,
    ) -> String {
        let subject = format!(
            "attempt {} ({} prompt tokens)",
            self.attempt, self.prompt_tokens
        );
        let figures = self.explanation.unwrap_or_default();
        let mut text = match &self.result {
            DecisionResult::Placed {
                state,
                prefill_workers,
                decode_worker,
            } => format!(
                "placed {subject} on {} for prefill and {} for decode, expecting {} cached tokens. {}",
                Vec::from_iter(prefill_workers.iter().copied().map(&get_worker_name)).join(" and "),
                get_worker_name(*decode_worker),
                figures.cached_blocks * block_tokens,
                match state {
                    PlanState::Proposed => "The gateway has not confirmed this plan.",
                    PlanState::Admitted => "The gateway used this plan.",
                    PlanState::Cancelled => "The gateway dropped this plan before the first token.",
                },
            ),
            DecisionResult::Refused { reason } => {
                format!(
                    "refused {subject}: {}.",
                    describe_reason(*reason, self.explanation)
                )
            }
        };
        if figures.predicted_first_token_seconds > 0.0 {
            text += &format!(
                " It predicted the first token after {:.0} ms, with a budget of {:.0} ms.",
                figures.predicted_first_token_seconds * 1e3,
                figures.first_token_budget_seconds * 1e3,
            );
        }
        text
    }
}

fn describe_reason(reason: RefusalReason, explanation: Option<Explanation>) -> &'static str {
    match reason {
        RefusalReason::Unavailable if explanation.is_none() => "it was still starting",
        RefusalReason::Unavailable => "one role had no available worker",
        RefusalReason::PrefillOverload => "the prefill workers had no capacity for it",
        RefusalReason::DecodeOverload => "the decode workers had no capacity for it",
        RefusalReason::OverFairShare => match explanation.and_then(|figures| figures.shed_cause) {
            Some(ShedCause::Priority) => {
                "the fleet was overloaded, and its tenant's requests of a higher priority went first"
            }
            Some(ShedCause::Precedence) => "it was a retry, and the fleet had no spare capacity",
            Some(ShedCause::Cost) => {
                "the fleet was overloaded, and requests that cost no more than this one filled it"
            }
            Some(ShedCause::TenantShare) | None => {
                "the fleet was overloaded, and its tenant was over its fair share"
            }
        },
        RefusalReason::NoSpareCapacity => {
            "it was a flex request, and the fleet had no spare capacity"
        }
        RefusalReason::DeadlineTooShort => "the answer could not end before its deadline",
        RefusalReason::SchedulerOverload => "requests arrived faster than it could plan them",
    }
}

pub(crate) struct DecisionLog {
    capacity: usize,
    started_at: Timestamp,
    /// Apart from `records`, so that a search reads 8 bytes for each.
    request_ids: VecDeque<RequestId>,
    records: VecDeque<DecisionRecord>,
    /// Joined with `records` only in `find_decisions`, so that recording needs no search.
    state_changes: VecDeque<(AttemptId, PlanState)>,
}

impl DecisionLog {
    pub fn new(capacity: usize, now: Timestamp) -> Self {
        Self {
            capacity,
            started_at: now,
            request_ids: VecDeque::with_capacity(capacity),
            records: VecDeque::with_capacity(capacity),
            state_changes: VecDeque::with_capacity(capacity * STATE_CHANGES_PER_DECISION),
        }
    }

    pub fn record_decision(
        &mut self,
        now: Timestamp,
        request: &PlanRequest,
        result: Result<&Plan, RefusalReason>,
        explanation: Option<Explanation>,
    ) {
        if self.records.len() == self.capacity {
            self.request_ids.pop_front();
            self.records.pop_front();
        }
        let result = match result {
            Ok(plan) => DecisionResult::Placed {
                state: PlanState::Proposed,
                prefill_workers: (plan.prefill.iter())
                    .map(|assignment| NodeId::to_address(assignment.worker))
                    .collect(),
                decode_worker: plan.decode.worker.to_address(),
            },
            Err(reason) => DecisionResult::Refused { reason },
        };
        self.request_ids.push_back(request.attempt.request);
        self.records.push_back(DecisionRecord {
            attempt: request.attempt.number,
            decided_at_seconds: (now - self.started_at).as_secs_f64(),
            prompt_tokens: request.prompt_tokens,
            deployment: request.deployment,
            max_tokens: request.limits.max_tokens,
            priority: request.priority,
            is_resumed: request.is_resumed(),
            result,
            explanation,
        });
    }

    pub fn record_plan_state(&mut self, attempt: AttemptId, state: PlanState) {
        if self.state_changes.len() == self.capacity * STATE_CHANGES_PER_DECISION {
            self.state_changes.pop_front();
        }
        self.state_changes.push_back((attempt, state));
    }

    pub fn find_decisions(&self, request: RequestId) -> Vec<DecisionRecord> {
        let mut records: Vec<_> = (self.request_ids.iter().zip(&self.records))
            .filter(|&(&id, _)| id == request)
            .map(|(_, record)| record.clone())
            .collect();
        for (attempt, new_state) in self
            .state_changes
            .iter()
            .filter(|(attempt, _)| attempt.request == request)
        {
            for record in records
                .iter_mut()
                .filter(|record| record.attempt == attempt.number)
            {
                if let DecisionResult::Placed { state, .. } = &mut record.result {
                    *state = *new_state;
                }
            }
        }
        records
    }
}
