//! The threads around the event loop: one makes prompts, the other checks and scores answers.
//!
//! Each is a pure function of an ordered stream, so neither affects the history.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use itertools::Itertools;
use kvfleet_bench::{Outcome, Recorder, RequestRecord, RunPlan, ScheduledRequest, Workload};
use kvfleet_gateway::requests::PromptVersion;
use kvfleet_model::{generate_answer, mix};
use kvfleet_protocol::{FinishReason, OutputLimits};

use crate::deployments::Deployments;
use crate::payload_mode::PayloadMode;
use crate::sessions::SessionCounter;

const ARRIVALS_PER_BATCH: usize = 256;
const OBSERVATIONS_PER_BATCH: usize = 8192;
const MAX_QUEUED_BATCHES: usize = 8;

pub(crate) type Arrivals = Box<dyn Iterator<Item = (ScheduledRequest, Vec<PromptVersion>)> + Send>;

pub(crate) fn spawn_arrival_thread<E: PayloadMode>(
    workload: Workload,
    deployments: Arc<Deployments<E>>,
) -> Arrivals {
    let (sender, receiver) = sync_channel::<Vec<_>>(MAX_QUEUED_BATCHES);
    thread::spawn(move || {
        let arrivals = workload.map(|arrival| {
            let prompts = deployments.build_prompts(&arrival);
            (arrival, prompts)
        });
        let batches = arrivals.chunks(ARRIVALS_PER_BATCH);
        // Sending fails only when the simulation has ended early.
        let _ = batches
            .into_iter()
            .try_for_each(|batch| sender.send(batch.collect()));
    });
    Box::new(receiver.into_iter().flatten())
}

/// One ended request. Its record has no chunks yet.
pub(crate) struct EndedRequest {
    pub record: RequestRecord,
    /// The version that sent the first token, against which all tokens are checked.
    pub version: PromptVersion,
    pub session_id: u64,
    pub limits: OutputLimits,
    pub outcome: Outcome,
    pub ended_at: Duration,
    pub finish_reason: Option<FinishReason>,
}

enum Observation {
    /// Its time and its number of tokens.
    Chunk(Duration, u32),
    /// `None` for a client that is not scored.
    End(Option<Box<EndedRequest>>),
}

/// What clients observed, each with its client's slot. `tokens` holds the chunks' tokens in order.
#[derive(Default)]
struct Batch {
    observations: Vec<(u32, Observation)>,
    tokens: Vec<u32>,
}

/// What the client in one slot has received so far.
#[derive(Default)]
struct Received {
    chunks: Vec<(Duration, u32)>,
    tokens: Vec<u32>,
}

/// Where checked records go. A report on faults needs their outcomes before its first record.
pub(crate) enum RecordSink {
    Recorder(Box<Recorder>),
    Buffer(Vec<RequestRecord>),
}

pub(crate) struct CheckedHistory {
    pub sink: RecordSink,
    /// Changes with the time, the outcome or the tokens of any request.
    pub digest: u64,
    /// Empty with a single deployment.
    pub sessions: SessionCounter,
    plan: RunPlan,
}

/// Sorting chunks into their requests misses the cache for each one, so the event loop only
/// appends them to a log.
pub(crate) struct AnswerChecker {
    batch: Batch,
    sender: SyncSender<Batch>,
    thread: JoinHandle<CheckedHistory>,
}

impl AnswerChecker {
    pub fn spawn<E: PayloadMode>(
        deployments: Arc<Deployments<E>>,
        plan: RunPlan,
        sink: RecordSink,
    ) -> Self {
        let (sender, receiver) = sync_channel::<Batch>(MAX_QUEUED_BATCHES);
        let thread = thread::spawn(move || {
            let mut history = CheckedHistory {
                sink,
                digest: 0,
                sessions: SessionCounter::default(),
                plan,
            };
            let mut clients = Vec::new();
            for batch in receiver {
                history.add_batch(&deployments, &mut clients, batch);
            }
            history
        });
        Self {
            batch: Batch::default(),
            sender,
            thread,
        }
    }

    #[inline]
    pub fn add_chunk(&mut self, slot: usize, at: Duration, tokens: &[u32]) {
        self.batch.tokens.extend_from_slice(tokens);
        self.add_observation(slot, Observation::Chunk(at, tokens.len() as u32));
    }

    pub fn add_end(&mut self, slot: usize, request: Option<EndedRequest>) {
        self.add_observation(slot, Observation::End(request.map(Box::new)));
    }

    pub fn finish_history(mut self) -> CheckedHistory {
        self.send_batch();
        drop(self.sender);
        self.thread
            .join()
            .expect("the checker thread does not panic")
    }

    #[inline]
    fn add_observation(&mut self, slot: usize, observation: Observation) {
        self.batch.observations.push((slot as u32, observation));
        if self.batch.observations.len() == OBSERVATIONS_PER_BATCH {
            self.send_batch();
        }
    }

    fn send_batch(&mut self) {
        let next_batch = Batch {
            observations: Vec::with_capacity(OBSERVATIONS_PER_BATCH),
            tokens: Vec::with_capacity(self.batch.tokens.capacity()),
        };
        let batch = std::mem::replace(&mut self.batch, next_batch);
        self.sender
            .send(batch)
            .expect("the checker thread runs until its channel closes");
    }
}

impl CheckedHistory {
    fn add_batch<E: PayloadMode>(
        &mut self,
        deployments: &Deployments<E>,
        clients: &mut Vec<Received>,
        batch: Batch,
    ) {
        let mut tokens = batch.tokens.into_iter();
        for (slot, observation) in batch.observations {
            clients.resize_with(clients.len().max(slot as usize + 1), Received::default);
            let received = &mut clients[slot as usize];
            match observation {
                Observation::Chunk(at, token_count) => {
                    received.chunks.push((at, token_count));
                    received
                        .tokens
                        .extend(tokens.by_ref().take(token_count as usize));
                }
                Observation::End(request) => {
                    if let Some(request) = request {
                        self.add_request(deployments, *request, received);
                    }
                    received.chunks.clear();
                    received.tokens.clear();
                }
            }
        }
    }

    fn add_request<E: PayloadMode>(
        &mut self,
        deployments: &Deployments<E>,
        request: EndedRequest,
        received: &Received,
    ) {
        let EndedRequest {
            mut record,
            version,
            session_id,
            limits,
            outcome,
            ended_at,
            finish_reason,
        } = request;
        let (entry, prompt) = (deployments.get_entry(version.deployment), version.prompt);
        let engine = &entry.engine;
        for &(at, token_count) in &received.chunks {
            record.record_tokens(at, token_count as usize);
        }
        record.record_outcome(ended_at, outcome);
        if !received.tokens.is_empty() || record.is_completed() {
            let digest_block = |seed| engine.digest_generated_block(seed);
            let expected = generate_answer(&prompt, limits, engine.get_model(), digest_block);
            record.check_answer(&received.tokens, finish_reason, &expected);
        }
        if deployments.entries.len() > 1 {
            let is_scored = record.scheduled_at >= self.plan.scored_time.start.as_secs_f64();
            if is_scored {
                self.sessions.record_request(
                    &entry.deployment.name,
                    record.is_completed() && record.find_missed_target(&self.plan).is_none(),
                );
            }
            if !received.tokens.is_empty() {
                self.sessions
                    .record_answer(session_id, record.index, &entry.deployment, is_scored);
            }
        }
        let fields = [
            record.index,
            record.ended_at.to_bits(),
            record.first_token_at.unwrap_or_default().to_bits(),
            record.cached_tokens.into(),
            received.tokens.iter().map(|&token| u64::from(token)).sum(),
        ];
        self.digest = fields
            .into_iter()
            .fold(self.digest, |digest, field| mix(digest ^ field));
        match &mut self.sink {
            RecordSink::Recorder(recorder) => recorder.add_record(&record),
            RecordSink::Buffer(records) => records.push(record),
        }
    }
}
