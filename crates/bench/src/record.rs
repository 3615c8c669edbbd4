//! What a client observed of one request.

use std::time::Duration;

use kvfleet_client::CompletionError;
use kvfleet_model::SPLIT_OVERHEAD;
use kvfleet_protocol::{FinishReason, MAX_PREFILL_SEGMENTS, RequestId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::device_time::{PromptTokens, get_token_rate};
use crate::{RequestClass, RunPlan, ScheduledRequest};

pub(crate) const MAX_GOOD_FIRST_TOKEN_SECONDS: f64 = 2.0;
pub(crate) const MAX_GOOD_TOKEN_INTERVAL_SECONDS: f64 = 0.05;
pub(crate) const MAX_GOOD_GAP_SECONDS: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Completed,
    Refused,
    /// A gateway's explicit retryable error.
    Failed,
    /// The client's own error: no gateway gave an outcome.
    Abandoned,
    Invalid,
}

impl From<&CompletionError> for Outcome {
    fn from(error: &CompletionError) -> Self {
        match error {
            CompletionError::Refused { .. } => Self::Refused,
            CompletionError::Failed { .. } => Self::Failed,
            CompletionError::Unreachable { .. } | CompletionError::TimedOut => Self::Abandoned,
            CompletionError::Invalid { .. } => Self::Invalid,
        }
    }
}

/// How the received tokens compare with the answer computed from scratch. An unfinished answer
/// is correct if it is a prefix of that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Unchecked,
    Correct,
    WrongToken { index: u32 },
    LostToken { index: u32 },
    RepeatedToken { index: u32 },
    WrongFinishReason,
}

/// One HTTP request to one gateway.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub gateway_index: u16,
    pub started_at: f64,
    /// When the last byte was sent.
    pub sent_at: Option<f64>,
    pub request_id: Option<RequestId>,
    /// The gateway's `x-admitted-after-ms`.
    pub admitted_after: Option<f64>,
    pub is_refused: bool,
    /// The gateway's `x-refused-after-ms`. It explains a late refusal, and never excuses one.
    pub refused_after: Option<f64>,
    /// The attempt ended with no outcome from its gateway.
    pub is_interrupted: bool,
    /// Present if the attempt ended its [`Call`], and a retry followed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retried_error: Option<RetriedError>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetriedError {
    pub outcome: Outcome,
    pub ended_at: f64,
    pub message: Option<String>,
}

/// A first attempt or a retry, and the attempts that resumed it. To the cluster each call is a
/// request of its own, with its own deadline and outcome, so the promises apply to each.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub record: &'a RequestRecord,
    pub attempts: &'a [AttemptRecord],
    pub outcome: Option<Outcome>,
    pub ended_at: f64,
    pub message: Option<&'a str>,
}

impl Call<'_> {
    pub fn get_start(self) -> f64 {
        (self.attempts.first()).map_or(self.record.scheduled_at, |attempt| attempt.started_at)
    }

    /// Returns the deadline, which runs from the first last byte that was sent.
    pub fn get_deadline(self) -> f64 {
        let sent_at = self.attempts.iter().find_map(|attempt| attempt.sent_at);
        sent_at.unwrap_or(self.get_start()) + self.record.timeout
    }

    /// Returns the time from the last byte to the refusal, if the last attempt was refused.
    pub fn get_refusal_latency(self) -> Option<f64> {
        let attempt = self.attempts.last().filter(|attempt| attempt.is_refused)?;
        Some(
            attempt
                .sent_at
                .map_or(0.0, |sent_at| (self.ended_at - sent_at).max(0.0)),
        )
    }

    pub fn is_admitted(self) -> bool {
        self.attempts
            .iter()
            .any(|attempt| attempt.admitted_after.is_some())
    }
}

/// Times are seconds from the start of the run. The `record_*` methods take that time too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub index: u64,
    pub class: RequestClass,
    pub tenant_index: u16,
    pub prompt_tokens: u32,
    pub reusable_tokens: u32,
    pub reference_cached_tokens: u32,
    #[serde(default)]
    pub reference_ssd_tokens: u32,
    #[serde(default)]
    pub resident_tokens: u32,
    pub max_tokens: u32,
    #[serde(default)]
    pub min_tokens: u32,
    pub ignore_eos: bool,
    pub timeout: f64,
    pub scheduled_at: f64,
    pub attempts: SmallVec<[AttemptRecord; 1]>,
    pub first_token_at: Option<f64>,
    pub last_token_at: f64,
    /// The longest time between two chunks.
    pub max_gap: f64,
    pub output_tokens: u32,
    /// The usage's `cached_tokens`, which the caller sets for a completed request.
    pub cached_tokens: u32,
    /// Set by the simulator: a client cannot tell the tier.
    #[serde(skip)]
    pub is_served_from_ssd: bool,
    /// Set by the simulator, from the plan on which the request was admitted.
    #[serde(skip)]
    pub predicted_first_token_at: Option<f64>,
    pub outcome: Option<Outcome>,
    pub ended_at: f64,
    /// Outcomes and chunks that came after the outcome.
    pub extra_event_count: u32,
    /// An error's message, which the caller may set.
    pub message: Option<String>,
    pub verdict: Verdict,
    /// The `model.version` that the answer names, against which it is verified.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<Box<str>>,
}

impl RequestRecord {
    pub fn new(arrival: &ScheduledRequest) -> Self {
        Self {
            index: arrival.index,
            class: arrival.class,
            tenant_index: arrival.tenant_index,
            prompt_tokens: arrival.prompt.get_token_count(),
            reusable_tokens: arrival.reusable_tokens,
            reference_cached_tokens: arrival.reference_cached_tokens,
            reference_ssd_tokens: arrival.reference_ssd_tokens,
            resident_tokens: arrival.resident_tokens,
            max_tokens: arrival.limits.max_tokens,
            min_tokens: arrival.limits.min_tokens,
            ignore_eos: arrival.limits.ignore_eos,
            timeout: arrival.timeout.as_secs_f64(),
            scheduled_at: arrival.at.as_secs_f64(),
            attempts: SmallVec::new(),
            first_token_at: None,
            last_token_at: 0.0,
            max_gap: 0.0,
            output_tokens: 0,
            cached_tokens: 0,
            is_served_from_ssd: false,
            predicted_first_token_at: None,
            outcome: None,
            ended_at: 0.0,
            extra_event_count: 0,
            message: None,
            verdict: Verdict::Unchecked,
            version: None,
        }
    }

    /// Starts an attempt. The other attempt methods apply to the latest one.
    pub fn record_attempt(&mut self, now: Duration, gateway_index: usize) {
        self.attempts.push(AttemptRecord {
            gateway_index: gateway_index as u16,
            started_at: now.as_secs_f64(),
            ..AttemptRecord::default()
        });
    }

    fn get_current_attempt(&mut self) -> &mut AttemptRecord {
        self.attempts
            .last_mut()
            .expect("record_attempt comes first")
    }

    pub fn record_sent(&mut self, now: Duration) {
        self.get_current_attempt().sent_at = Some(now.as_secs_f64());
    }

    /// Records a response's headers. `admitted_after` is `None` if the request was not admitted.
    pub fn record_response(
        &mut self,
        request_id: Option<RequestId>,
        admitted_after: Option<Duration>,
        is_refused: bool,
    ) {
        let attempt = self.get_current_attempt();
        attempt.request_id = request_id;
        attempt.admitted_after = admitted_after.map(|time| time.as_secs_f64());
        attempt.is_refused = is_refused;
    }

    pub fn record_refusal_time(&mut self, refused_after: Option<Duration>) {
        self.get_current_attempt().refused_after = refused_after.map(|time| time.as_secs_f64());
    }

    pub fn record_interruption(&mut self) {
        self.get_current_attempt().is_interrupted = true;
    }

    /// Ends the current call with an error that the client will retry, and with `self.message`.
    pub fn record_retried_error(&mut self, now: Duration, outcome: Outcome) {
        self.predicted_first_token_at = None;
        self.get_current_attempt().retried_error = Some(RetriedError {
            outcome,
            ended_at: now.as_secs_f64(),
            message: self.message.take(),
        });
    }

    /// Records one chunk.
    #[inline]
    pub fn record_tokens(&mut self, now: Duration, token_count: usize) {
        let now = now.as_secs_f64();
        match self.first_token_at {
            Some(_) => self.max_gap = self.max_gap.max(now - self.last_token_at),
            None => self.first_token_at = Some(now),
        }
        self.last_token_at = now;
        self.output_tokens += token_count as u32;
        self.extra_event_count += u32::from(self.outcome.is_some());
    }

    pub fn record_outcome(&mut self, now: Duration, outcome: Outcome) {
        if self.outcome.is_some() {
            self.extra_event_count += 1;
        } else {
            self.outcome = Some(outcome);
            self.ended_at = now.as_secs_f64();
        }
    }

    /// Sets the verdict. `expected` is the answer computed from scratch. A request without tokens
    /// needs no check unless it completed.
    pub fn check_answer(
        &mut self,
        tokens: &[u32],
        finish_reason: Option<FinishReason>,
        expected: &(Vec<u32>, FinishReason),
    ) {
        let (expected_tokens, expected_reason) = expected;
        let matching_count = if expected_tokens.starts_with(tokens) {
            tokens.len()
        } else {
            (tokens.iter().zip(expected_tokens))
                .take_while(|(token, expected)| token == expected)
                .count()
        };
        let index = matching_count as u32;
        let (earlier, later) = expected_tokens.split_at(matching_count);
        // Two tokens, because one would match somewhere by chance.
        let is_found_in = |others: &[u32]| {
            let sample = &tokens[matching_count..tokens.len().min(matching_count + 2)];
            others.windows(sample.len()).any(|window| window == sample)
        };
        let is_finished = finish_reason.is_some() || self.outcome == Some(Outcome::Completed);
        self.verdict = if matching_count < tokens.len() {
            if is_found_in(later) {
                Verdict::LostToken { index }
            } else if is_found_in(&expected_tokens[..earlier.len() + later.len().min(1)]) {
                Verdict::RepeatedToken { index }
            } else {
                Verdict::WrongToken { index }
            }
        } else if is_finished && !later.is_empty() {
            Verdict::LostToken { index }
        } else if is_finished && finish_reason != Some(*expected_reason) {
            Verdict::WrongFinishReason
        } else {
            Verdict::Correct
        };
    }

    /// Returns the first call and the retries, in order.
    pub fn list_calls(&self) -> impl Iterator<Item = Call<'_>> {
        let groups = self
            .attempts
            .split_inclusive(|attempt| attempt.retried_error.is_some());
        let retried_calls = groups.filter_map(|attempts| {
            let error = attempts.last()?.retried_error.as_ref()?;
            Some(Call {
                attempts,
                outcome: Some(error.outcome),
                ended_at: error.ended_at,
                message: error.message.as_deref(),
                record: self,
            })
        });
        retried_calls.chain([self.get_last_call()])
    }

    /// Returns the call that is open, or that gave the request its outcome.
    pub fn get_last_call(&self) -> Call<'_> {
        let mut groups = self
            .attempts
            .rsplit(|attempt| attempt.retried_error.is_some());
        Call {
            attempts: groups.next().unwrap_or_default(),
            outcome: self.outcome,
            ended_at: self.ended_at,
            message: self.message.as_deref(),
            record: self,
        }
    }

    pub fn count_retries(&self) -> u32 {
        self.list_calls().count() as u32 - 1
    }

    /// Returns the time to first token, which is infinite unless the request completed.
    pub fn get_first_token_latency(&self) -> f64 {
        let first_token_at = self.first_token_at.filter(|_| self.is_completed());
        first_token_at.map_or(f64::INFINITY, |time| time - self.scheduled_at)
    }

    pub fn is_completed(&self) -> bool {
        self.outcome == Some(Outcome::Completed)
    }

    pub fn is_admitted(&self) -> bool {
        self.list_calls().any(Call::is_admitted)
    }

    /// Returns the TTFT target, plus the unavoidable time if that alone exceeds the target. It is
    /// the time to compute the tokens that the reference cache lacks on as many workers as a prompt
    /// may use, and to send the prompt over one link. A policy's own misses buy it no time.
    pub fn get_first_token_budget(&self, plan: &RunPlan) -> f64 {
        let unavoidable_seconds = self.compute_unavoidable_seconds(plan);
        if unavoidable_seconds > MAX_GOOD_FIRST_TOKEN_SECONDS {
            MAX_GOOD_FIRST_TOKEN_SECONDS + unavoidable_seconds
        } else {
            MAX_GOOD_FIRST_TOKEN_SECONDS
        }
    }

    fn compute_unavoidable_seconds(&self, plan: &RunPlan) -> f64 {
        let hardware = &plan.hardware;
        let segment_count = plan.fleet.prefill_workers.min(MAX_PREFILL_SEGMENTS as u32);
        let speedup = (f64::from(segment_count) / SPLIT_OVERHEAD).max(1.0);
        let mut uncached_tokens = PromptTokens::default();
        uncached_tokens.add_range(self.reference_cached_tokens, self.prompt_tokens);
        let mut seconds = uncached_tokens.compute_seconds(hardware) / speedup;
        if hardware.rate_limiters {
            seconds += f64::from(self.prompt_tokens) / get_token_rate(hardware, hardware.link_rate);
        }
        seconds
    }

    /// Returns the time that an idle fleet needs for the tokens that the request's limits guarantee.
    pub fn compute_idle_seconds(&self, plan: &RunPlan) -> f64 {
        let hardware = &plan.hardware;
        let step_count = f64::from(if self.ignore_eos {
            self.max_tokens
        } else {
            self.min_tokens.max(1)
        });
        let context_tokens = f64::from(self.prompt_tokens) + step_count / 2.0;
        let step_seconds = hardware.decode_step_base.as_secs_f64()
            + context_tokens * hardware.decode_step_nanoseconds_per_token * 1e-9;
        self.compute_unavoidable_seconds(plan) + step_count * step_seconds
    }

    /// Returns the first target that the request missed, or `None` if it is good.
    pub fn find_missed_target(&self, plan: &RunPlan) -> Option<MissedTarget> {
        let stream_time = self.last_token_at - self.first_token_at.unwrap_or_default();
        let interval_count = f64::from(self.output_tokens.saturating_sub(1));
        Some(if self.outcome == Some(Outcome::Refused) {
            MissedTarget::Refused
        } else if !self.is_completed() {
            MissedTarget::Failed
        } else if self.verdict != Verdict::Correct {
            MissedTarget::WrongAnswer
        } else if plan.is_flex_tenant(self.tenant_index) {
            (self.ended_at > self.get_last_call().get_deadline())
                .then_some(MissedTarget::Deadline)?
        } else if self.get_first_token_latency() > self.get_first_token_budget(plan) {
            MissedTarget::FirstToken
        } else if self.max_gap > MAX_GOOD_GAP_SECONDS {
            MissedTarget::ChunkGap
        } else if stream_time > MAX_GOOD_TOKEN_INTERVAL_SECONDS * interval_count {
            MissedTarget::TokenInterval
        } else if self.ended_at > self.get_last_call().get_deadline() {
            MissedTarget::Deadline
        } else {
            return None;
        })
    }
}

/// Why a request is not good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissedTarget {
    Refused,
    Failed,
    WrongAnswer,
    FirstToken,
    ChunkGap,
    TokenInterval,
    Deadline,
}
