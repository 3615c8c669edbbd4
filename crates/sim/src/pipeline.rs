//! The threads around the event loop: one makes prompts, the other checks and scores answers.
//!
//! Each is a pure function of an ordered stream, so neither affects the history.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use itertools::Itertools;
use kvfleet_bench::{Arrival, Recorder, RequestRecord, Workload};
use kvfleet_model::{derive_namespace, generate_answer, mix};
use kvfleet_protocol::{FinishReason, OutputLimits, Prompt};

use crate::fidelity::Fidelity;

const BATCH_SIZE: usize = 256;
const MAX_QUEUED_BATCHES: usize = 8;

pub(crate) type Arrivals = Box<dyn Iterator<Item = (Arrival, Arc<Prompt>)> + Send>;

pub(crate) fn spawn_arrival_thread<E: Fidelity>(workload: Workload) -> Arrivals {
    let (sender, receiver) = sync_channel::<Vec<_>>(MAX_QUEUED_BATCHES);
    thread::spawn(move || {
        let plan = workload.get_plan().clone();
        let tenants = plan.tenants.iter();
        let namespaces = tenants
            .map(|tenant| derive_namespace(&plan.model, &tenant.name, None))
            .collect_vec();
        let arrivals = workload.map(|arrival| {
            let namespace = namespaces[usize::from(arrival.tenant_index)];
            let prompt = E::build_prompt(&arrival.prompt, namespace, &plan.model);
            (arrival, Arc::new(prompt))
        });
        let batches = arrivals.chunks(BATCH_SIZE);
        // Sending fails only when the simulation has ended early.
        let _ = batches
            .into_iter()
            .try_for_each(|batch| sender.send(batch.collect()));
    });
    Box::new(receiver.into_iter().flatten())
}

/// One ended request, with all that its client received.
pub(crate) struct Answer {
    pub record: RequestRecord,
    pub prompt: Arc<Prompt>,
    pub limits: OutputLimits,
    pub tokens: Vec<u32>,
    pub finish_reason: Option<FinishReason>,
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
}

pub(crate) struct AnswerChecker {
    batch: Vec<Answer>,
    sender: SyncSender<Vec<Answer>>,
    thread: JoinHandle<CheckedHistory>,
}

impl AnswerChecker {
    pub fn spawn<E: Fidelity>(engine: E, sink: RecordSink) -> Self {
        let (sender, receiver) = sync_channel::<Vec<Answer>>(MAX_QUEUED_BATCHES);
        let thread = thread::spawn(move || {
            let mut history = CheckedHistory { sink, digest: 0 };
            for answer in receiver.into_iter().flatten() {
                history.add_answer(&engine, answer);
            }
            history
        });
        Self {
            batch: Vec::new(),
            sender,
            thread,
        }
    }

    pub fn add_answer(&mut self, answer: Answer) {
        self.batch.push(answer);
        if self.batch.len() == BATCH_SIZE {
            let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(BATCH_SIZE));
            self.sender
                .send(batch)
                .expect("the checker thread runs until its channel closes");
        }
    }

    pub fn finish_history(self) -> CheckedHistory {
        self.sender
            .send(self.batch)
            .expect("the checker thread runs until its channel closes");
        drop(self.sender);
        self.thread
            .join()
            .expect("the checker thread does not panic")
    }
}

impl CheckedHistory {
    fn add_answer<E: Fidelity>(&mut self, engine: &E, answer: Answer) {
        let Answer {
            mut record,
            prompt,
            limits,
            tokens,
            finish_reason,
        } = answer;
        if !tokens.is_empty() || record.is_completed() {
            let digest_block = |seed| engine.digest_generated_block(seed);
            let expected = generate_answer(&prompt, limits, engine.get_model(), digest_block);
            record.check_answer(&tokens, finish_reason, &expected);
        }
        let fields = [
            record.index,
            record.ended_at.to_bits(),
            record.first_token_at.unwrap_or_default().to_bits(),
            record.cached_tokens.into(),
            tokens.iter().map(|&token| u64::from(token)).sum(),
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
