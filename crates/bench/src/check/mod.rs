//! The history checker: holds client records and the nodes' final state to promises P1 to P4.

mod accounting;
mod fault;
mod state;

use std::collections::BTreeMap;

use kvfleet_protocol::RequestId;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{AttemptRecord, Call, Outcome, RequestRecord, Verdict};
pub(crate) use fault::FaultTracker;
pub use fault::{Downtime, Fault, FaultReport, RecoveryReport};
pub use state::FleetState;

const MAX_REFUSAL_SECONDS: f64 = 0.05;
const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    WrongToken,
    LostToken,
    RepeatedToken,
    WrongFinishReason,
    UncheckedAnswer,
    MissingOutcome,
    DuplicateOutcome,
    LateOutcome,
    /// A gateway rejected a valid request as invalid.
    InvalidRequest,
    /// An answer came without `x-admitted-after-ms`.
    LateAdmission,
    LateRefusal,
    RefusalAfterAdmission,
    FailureWithoutAdmission,
    PrefillForRefusedRequest,
    PinViolation,
    Leak,
    IndexMismatch,
    /// A tenant was served beyond its rate limit, or refused below it.
    RateLimit,
    /// The usage records differ from what the clients saw.
    WrongUsage,
}

impl ViolationKind {
    /// Returns the promise that this breaks, or `cleanup` for state left after the run.
    pub fn get_promise(self) -> &'static str {
        use ViolationKind::*;
        match self {
            WrongToken | LostToken | RepeatedToken | WrongFinishReason | UncheckedAnswer => "P1",
            MissingOutcome | DuplicateOutcome | LateOutcome | InvalidRequest => "P2",
            LateAdmission
            | LateRefusal
            | RefusalAfterAdmission
            | FailureWithoutAdmission
            | PrefillForRefusedRequest => "P3",
            PinViolation => "P4",
            Leak | IndexMismatch => "cleanup",
            RateLimit | WrongUsage => "accounting",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViolationSummary {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Violations(pub BTreeMap<ViolationKind, ViolationSummary>);

impl Violations {
    pub fn add_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let summary = self.0.entry(kind).or_default();
        summary.count += 1;
        if summary.examples.len() < MAX_EXAMPLE_COUNT {
            summary.examples.push(describe());
        }
    }

    pub fn extend(&mut self, other: Self) {
        for (kind, other) in other.0 {
            let summary = self.0.entry(kind).or_default();
            summary.count += other.count;
            summary.examples.extend(other.examples);
            summary.examples.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// The checks cover the warm-up too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckReport {
    pub violations: Violations,
    pub request_count: u64,
    /// Answers, whole or partial, that were compared with one computed from scratch.
    pub verified_answer_count: u64,
    /// Requests that overlap a fault of their own gateway, whose outcome is the client's.
    pub client_judged_count: u64,
    /// Workers' audit logs were searched for refused requests.
    pub is_prefill_audited: bool,
    /// Pins, leaks and the index were checked after the run.
    pub is_state_checked: bool,
    /// What the comparison with the usage records found. Empty if there was none.
    #[serde(default)]
    pub accounting_note: String,
}

pub(crate) struct Checker {
    gateway_faults: Vec<Fault>,
    /// `None` unless the run keeps audit logs.
    refused_requests: Option<Vec<RequestId>>,
    /// Those of the record being checked. A request counts once, however many attempts it had.
    record_violations: Vec<ViolationKind>,
    report: CheckReport,
}

impl Checker {
    pub fn new(faults: &[Fault], is_audited: bool) -> Self {
        Self {
            gateway_faults: faults
                .iter()
                .filter(|fault| fault.gateway_index.is_some())
                .cloned()
                .collect(),
            refused_requests: is_audited.then(Vec::new),
            record_violations: Vec::new(),
            report: CheckReport::default(),
        }
    }

    fn add_violation(
        &mut self,
        kind: ViolationKind,
        record: &RequestRecord,
        detail: impl FnOnce() -> String,
    ) {
        if self.record_violations.contains(&kind) {
            return;
        }
        self.record_violations.push(kind);
        self.report.violations.add_violation(kind, || {
            let request_id = record
                .attempts
                .iter()
                .rev()
                .find_map(|attempt| attempt.request_id);
            let request_id = request_id.map_or("no id".to_owned(), |id| id.to_string());
            format!(
                "request {} ({request_id}) at {:.3} s: {}",
                record.index,
                record.scheduled_at,
                detail()
            )
        });
    }

    pub fn check_record(&mut self, record: &RequestRecord) {
        self.report.request_count += 1;
        self.record_violations.clear();
        self.check_answer(record);
        if record.extra_event_count > 0 {
            self.add_violation(ViolationKind::DuplicateOutcome, record, || {
                format!("{} events after the outcome", record.extra_event_count)
            });
        }
        if record.outcome == Some(Outcome::Refused) && record.output_tokens > 0 {
            self.add_violation(ViolationKind::RefusalAfterAdmission, record, || {
                "refused after its first token".to_owned()
            });
        }
        let mut is_fault_exempt = false;
        for call in record.list_calls() {
            self.check_outcome(call);
            is_fault_exempt |= self.check_attempts(call);
        }
        self.report.client_judged_count += u64::from(is_fault_exempt);
    }

    /// Returns whether a fault of its gateway exempted an attempt.
    fn check_attempts(&mut self, call: Call<'_>) -> bool {
        let mut is_fault_exempt = false;
        for (index, attempt) in call.attempts.iter().enumerate() {
            let next_attempt = call.attempts.get(index + 1);
            let ended_at = next_attempt.map_or(call.ended_at, |next| next.started_at);
            if let (true, Some(id), Some(refused)) = (
                attempt.is_refused,
                attempt.request_id,
                &mut self.refused_requests,
            ) {
                refused.push(id);
            }
            if (self.gateway_faults.iter()).any(|fault| fault.exempts_attempt(attempt, ended_at)) {
                is_fault_exempt = true;
            } else {
                self.check_attempt(call, attempt, next_attempt.is_none(), is_fault_exempt);
            }
        }
        is_fault_exempt
    }

    fn check_answer(&mut self, record: &RequestRecord) {
        self.report.verified_answer_count += u64::from(record.verdict != Verdict::Unchecked);
        let (kind, index) = match record.verdict {
            Verdict::Correct => return,
            Verdict::Unchecked if record.output_tokens == 0 && !record.is_completed() => return,
            Verdict::Unchecked => (ViolationKind::UncheckedAnswer, 0),
            Verdict::WrongToken { index } => (ViolationKind::WrongToken, index),
            Verdict::LostToken { index } => (ViolationKind::LostToken, index),
            Verdict::RepeatedToken { index } => (ViolationKind::RepeatedToken, index),
            Verdict::WrongFinishReason => (ViolationKind::WrongFinishReason, record.output_tokens),
        };
        self.add_violation(kind, record, || {
            format!("output token {index} of {}", record.output_tokens)
        });
    }

    /// The checks that hold at the client, whatever happened to the gateways.
    fn check_outcome(&mut self, call: Call<'_>) {
        let lateness = call.ended_at - call.get_deadline();
        if call.outcome.is_none() {
            self.add_violation(ViolationKind::MissingOutcome, call.record, || {
                "no outcome".to_owned()
            });
        } else if lateness > 0.0 {
            self.add_violation(ViolationKind::LateOutcome, call.record, || {
                format!("{lateness:.3} s after the deadline")
            });
        }
        if call.outcome == Some(Outcome::Invalid) {
            self.add_violation(ViolationKind::InvalidRequest, call.record, || {
                call.message.unwrap_or_default().to_owned()
            });
        }
        if call.outcome == Some(Outcome::Refused) && call.is_admitted() {
            self.add_violation(ViolationKind::RefusalAfterAdmission, call.record, || {
                "refused after admission".to_owned()
            });
        }
    }

    /// The checks of a gateway that had no fault during `attempt`. After a fault of an earlier
    /// attempt's gateway (`is_fault_exempt`), the client's own timeout is a valid outcome only if
    /// it left this gateway no time to answer.
    fn check_attempt(
        &mut self,
        call: Call<'_>,
        attempt: &AttemptRecord,
        is_last: bool,
        is_fault_exempt: bool,
    ) {
        let outcome = call.outcome.filter(|_| is_last);
        let is_timeout_valid = is_fault_exempt
            && (attempt.sent_at)
                .is_none_or(|sent_at| call.ended_at - sent_at <= MAX_REFUSAL_SECONDS);
        if attempt.is_interrupted || (outcome == Some(Outcome::Abandoned) && !is_timeout_valid) {
            self.add_violation(ViolationKind::MissingOutcome, call.record, || {
                let message = call.message.unwrap_or("interrupted");
                format!(
                    "gateway {} had no fault, but gave no outcome: {message}",
                    attempt.gateway_index
                )
            });
        }
        let refusal_latency = call.get_refusal_latency().filter(|_| is_last);
        match (attempt.admitted_after, refusal_latency, outcome) {
            (_, Some(latency), _) if latency > MAX_REFUSAL_SECONDS => {
                self.add_violation(ViolationKind::LateRefusal, call.record, || {
                    describe_late_refusal(call, attempt, latency)
                });
            }
            (None, None, Some(Outcome::Failed)) => {
                self.add_violation(ViolationKind::FailureWithoutAdmission, call.record, || {
                    "failed without admission".to_owned()
                });
            }
            (None, _, Some(Outcome::Completed)) => {
                self.add_violation(ViolationKind::LateAdmission, call.record, || {
                    "completed without an admission time".to_owned()
                });
            }
            _ => {}
        }
    }

    pub fn finish_check(
        mut self,
        prefilled_requests: &FxHashSet<RequestId>,
        state: Option<&FleetState>,
    ) -> CheckReport {
        let violations = &mut self.report.violations;
        for id in self
            .refused_requests
            .iter()
            .flatten()
            .filter(|id| prefilled_requests.contains(id))
        {
            violations.add_violation(ViolationKind::PrefillForRefusedRequest, || {
                format!("request {id}")
            });
        }
        if let Some(state) = state {
            state.check_state(violations);
        }
        self.report.is_prefill_audited = self.refused_requests.is_some();
        self.report.is_state_checked = state.is_some();
        self.report
    }
}

/// With the gateway's own time, which tells a late decision from a delay before or after it.
fn describe_late_refusal(call: Call<'_>, attempt: &AttemptRecord, latency: f64) -> String {
    let gateway_time = attempt.refused_after.map_or(String::new(), |seconds| {
        format!(" ({:.0} ms by its own clock)", seconds * 1e3)
    });
    format!(
        "gateway {} refused after {:.1} ms{gateway_time}: {}",
        attempt.gateway_index,
        latency * 1e3,
        call.message.unwrap_or("no message")
    )
}
