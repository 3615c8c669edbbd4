//! A ring of recent decisions.

use std::collections::VecDeque;
use std::net::SocketAddr;

use kvfleet_protocol::{AttemptId, NodeId, Plan, PlanRequest, RefusalReason, RequestId, Timestamp};
use serde::Serialize;
use smallvec::SmallVec;

use crate::planner::Explanation;
use crate::prefetch::prefetch_value;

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
    pub max_tokens: u32,
    pub priority: i64,
    pub is_resumed: bool,
    #[serde(flatten)]
    pub result: DecisionResult,
    /// Absent if the scheduler was not ready.
    pub explanation: Option<Explanation>,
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
        // Written once, or this ring would fault in new pages long after `records` is full.
        let attempt = AttemptId {
            request: RequestId(0),
            number: 0,
        };
        let mut state_changes = VecDeque::new();
        state_changes.resize(
            capacity * STATE_CHANGES_PER_DECISION,
            (attempt, PlanState::Proposed),
        );
        state_changes.clear();
        Self {
            capacity,
            started_at: now,
            request_ids: VecDeque::with_capacity(capacity),
            records: VecDeque::with_capacity(capacity),
            state_changes,
        }
    }

    /// A full ring overwrites its oldest record.
    pub fn prefetch_next_record(&self) {
        if let Some(record) = self.records.front() {
            prefetch_value(record);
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
            max_tokens: request.limits.max_tokens,
            priority: request.priority,
            is_resumed: request.is_resumed,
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
