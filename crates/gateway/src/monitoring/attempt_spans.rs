//! Derives the spans of sampled requests from the messages of their attempts, so that the state machine
//! knows nothing of traces. All times are the gateway's, so no other node needs a collector or its clock.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use kvfleet_protocol::{AttemptId, FetchTrace, Message, NodeId, Plan, RequestId};
use opentelemetry::KeyValue;
use opentelemetry::trace::{Span as _, Status};
use opentelemetry_sdk::trace::Span;
use rustc_hash::FxHashMap;

use super::tracer::SpanParent;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Plan,
    Reserve,
    Prefill,
    Handoff,
    Decode,
}

struct RequestSpans {
    parent: SpanParent,
    attempt_number: u32,
    stage: Option<Stage>,
    /// Those of `stage`, each with its worker.
    spans: Vec<(Option<NodeId>, Span)>,
    plan: Option<Arc<Plan>>,
    /// From the last progress of a lost attempt to the next token.
    migration: Option<Span>,
    last_progress_at: Instant,
}

impl RequestSpans {
    fn enter_stage(
        &mut self,
        stage: Stage,
        name: &'static str,
        workers: impl IntoIterator<Item = Option<NodeId>>,
    ) {
        (self.stage, self.last_progress_at) = (Some(stage), Instant::now());
        self.spans.clear();
        for worker in workers {
            let attempt = KeyValue::new("kvfleet.attempt", i64::from(self.attempt_number));
            let worker_name = worker.map(|id| KeyValue::new("kvfleet.worker", id.to_string()));
            let attributes = [attempt].into_iter().chain(worker_name);
            let span = self
                .parent
                .start_span(name, self.last_progress_at, attributes);
            self.spans.push((worker, span));
        }
    }

    fn start_attempt(&mut self, number: u32) {
        if self.stage >= Some(Stage::Prefill) {
            for (_, span) in &mut self.spans {
                span.set_status(Status::error("the attempt was lost"));
                if self.stage == Some(Stage::Decode) {
                    span.end_with_timestamp(SystemTime::now() - self.last_progress_at.elapsed());
                }
            }
            let (parent, started_at) = (&self.parent, self.last_progress_at);
            (self.migration).get_or_insert_with(|| parent.start_span("migration", started_at, []));
        }
        self.attempt_number = number;
        self.enter_stage(Stage::Plan, "plan", [None]);
    }

    fn set_attribute(&mut self, attribute: KeyValue) {
        if let Some((_, span)) = self.spans.first_mut() {
            span.set_attribute(attribute);
        }
    }

    fn record_fetch(&self, worker: NodeId, fetch: &FetchTrace) {
        let attributes = [
            KeyValue::new("kvfleet.attempt", i64::from(fetch.attempt.number)),
            KeyValue::new("kvfleet.worker", worker.to_string()),
            KeyValue::new("kvfleet.source", fetch.source.to_string()),
            KeyValue::new("kvfleet.blocks", i64::from(fetch.block_count)),
        ];
        let started_at = Instant::now()
            .checked_sub(fetch.duration)
            .unwrap_or_else(Instant::now);
        let mut span = self.parent.start_span("fetch", started_at, attributes);
        if fetch.is_abandoned {
            span.set_status(Status::error("the fetch was abandoned"));
        }
    }
}

#[derive(Default)]
pub(crate) struct AttemptSpans(FxHashMap<RequestId, RequestSpans>);

impl AttemptSpans {
    pub fn start_request(&mut self, id: RequestId, parent: SpanParent) {
        let spans = RequestSpans {
            parent,
            attempt_number: 0,
            stage: None,
            spans: Vec::new(),
            plan: None,
            migration: None,
            last_progress_at: Instant::now(),
        };
        self.0.insert(id, spans);
    }

    pub fn end_request(&mut self, id: RequestId) {
        self.0.remove(&id);
    }

    fn find_attempt(&mut self, attempt: AttemptId) -> Option<&mut RequestSpans> {
        (self.0.get_mut(&attempt.request)).filter(|spans| spans.attempt_number == attempt.number)
    }

    /// Returns a message that must precede `message`.
    pub fn observe_sent(&mut self, peer: NodeId, message: &Message) -> Option<Message> {
        match message {
            _ if self.0.is_empty() => {}
            Message::PlanRequest(request) => {
                let spans = self.0.get_mut(&request.attempt.request)?;
                if spans.attempt_number != request.attempt.number {
                    spans.start_attempt(request.attempt.number);
                }
            }
            Message::Reserve(reservation) => {
                let spans = self.find_attempt(reservation.attempt)?;
                if spans.stage == Some(Stage::Plan) {
                    spans.plan = Some(reservation.plan.clone());
                    spans.enter_stage(Stage::Reserve, "reserve", [None]);
                }
            }
            &Message::Start(attempt, _) => {
                let spans = self.find_attempt(attempt)?;
                if let Some(plan) = spans.plan.take() {
                    let workers = plan
                        .prefill
                        .iter()
                        .map(|assignment| Some(assignment.worker));
                    spans.enter_stage(Stage::Prefill, "prefill", workers);
                }
                return Some(Message::TraceFetches(attempt));
            }
            &Message::Activate(attempt, _) => {
                (self.find_attempt(attempt)?).enter_stage(Stage::Handoff, "handoff", [Some(peer)])
            }
            _ => {}
        }
        None
    }

    pub fn observe_received(&mut self, peer: NodeId, message: &Message) {
        match message {
            _ if self.0.is_empty() => {}
            Message::PlanReply(reply) => {
                if let Some(spans) = self.find_attempt(reply.attempt)
                    && spans.stage == Some(Stage::Plan)
                {
                    spans.set_attribute(KeyValue::new("kvfleet.scheduler", peer.to_string()));
                    spans.set_attribute(match &reply.result {
                        Ok(plan) => {
                            KeyValue::new("kvfleet.cached_blocks", i64::from(plan.cached_blocks))
                        }
                        Err(reason) => KeyValue::new("kvfleet.refusal", reason.as_str()),
                    });
                }
            }
            &Message::PrefillFinished {
                attempt,
                computed_tokens,
            } => {
                if let Some(spans) = self.find_attempt(attempt)
                    && spans.stage == Some(Stage::Prefill)
                {
                    for (_, mut span) in spans.spans.extract_if(.., |entry| entry.0 == Some(peer)) {
                        span.set_attribute(KeyValue::new(
                            "kvfleet.computed_tokens",
                            i64::from(computed_tokens),
                        ));
                    }
                }
            }
            Message::FetchTrace(fetch) => {
                if let Some(spans) = self.0.get(&fetch.attempt.request) {
                    spans.record_fetch(peer, fetch);
                }
            }
            Message::Tokens(batch) => {
                for run in &batch.runs {
                    let Some(spans) = self.find_attempt(run.attempt) else {
                        continue;
                    };
                    if spans.stage != Some(Stage::Decode) {
                        spans.migration = None;
                        spans.enter_stage(Stage::Decode, "decode", [Some(peer)]);
                    }
                    spans.last_progress_at = Instant::now();
                }
            }
            _ => {}
        }
    }
}
