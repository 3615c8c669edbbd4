//! A gateway that asks for plans on an open-loop schedule. It excludes some workers, and
//! cancels some plans as if a worker had rejected them. It can also have a backlog of interrupted answers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfleet_model::{ModelConfig, SPLIT_OVERHEAD};
use kvfleet_protocol::{
    Assignment, AttemptId, MAX_FRAME_BYTES, Message, NodeId, Plan, PlanReply, PlanRequest,
    RefusalReason, RequestId, Tier,
};
use kvfleet_transport::Connection;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp, Geometric};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use crate::backlog::{Backlog, ResumptionMode};
use crate::documents::{DRAM_SHARE, derive_key, derive_lengths};
use crate::worker::{Inbox, Job, LIMITS, NEXT_DOCUMENT};

const UPLOAD_SHARE: f64 = 0.3;
/// Follow-ups within the time that DRAM holds a document.
const DRAM_FOLLOW_UP_SHARE: f64 = 0.77;
/// The interrupted answers whose blocks are on SSD. The others have lost them with their workers.
const STORED_RESUMPTION_SHARE: f64 = 0.25;
/// Deriving more chains at once would delay the reading of replies.
const MAX_INTERRUPTIONS_PER_ARRIVAL: usize = 32;
/// These plans are cancelled, and their requests are planned again.
const CANCELLED_SHARE: f64 = 0.02;
/// The share of the workers that one gateway does not reach.
const EXCLUDED_SHARE: f64 = 0.005;
/// The time between two replacements of one excluded worker.
const EXCLUSION_CHANGE_INTERVAL: Duration = Duration::from_millis(100);
/// A real gateway refuses a request that has no plan and no credit after this time.
pub const PLAN_TIMEOUT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Samples {
    /// From the write of a new request to the read of its reply.
    pub latencies: Vec<Duration>,
    pub refusal_count: usize,
    /// The refusals for which the scheduler, and not the fleet, lacked capacity.
    pub saturation_count: usize,
    pub admission_count: usize,
    /// The admissions whose plans came after `PLAN_TIMEOUT`.
    pub late_count: usize,
    /// The plan requests of interrupted answers, and those that got a plan or no reply in time.
    pub resumption_count: usize,
    pub resumed_count: usize,
    pub resumption_timeout_count: usize,
}

pub struct Request {
    pub plan_request: PlanRequest,
    cached_blocks: u32,
}

struct OpenRequest {
    sent_at: Instant,
    request: Request,
}

/// What all gateways share with the main task.
pub struct Workload {
    /// The new requests per second of one gateway.
    pub rate: f64,
    pub document_count: u64,
    pub resumption_mode: ResumptionMode,
    /// The interrupted answers that one gateway has. Another replaces each that gets a plan.
    pub backlog_size: AtomicUsize,
    pub inboxes: FxHashMap<NodeId, Arc<Mutex<Inbox>>>,
    pub samples: Arc<Mutex<Samples>>,
}

pub struct FakeGateway {
    workload: Arc<Workload>,
    connection: Connection,
    random: Xoshiro256PlusPlus,
    open_requests: FxHashMap<AttemptId, OpenRequest>,
    unsent_requests: Vec<Request>,
    backlog: Backlog,
    /// In the order of their times.
    resumption_timeouts: VecDeque<(Instant, AttemptId)>,
}

impl FakeGateway {
    pub fn new(workload: Arc<Workload>, seed: u64, connection: Connection) -> Self {
        Self {
            backlog: Backlog::new(workload.resumption_mode),
            workload,
            connection,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            open_requests: FxHashMap::default(),
            unsent_requests: Vec::new(),
            resumption_timeouts: VecDeque::new(),
        }
    }

    pub async fn run(mut self) -> std::io::Result<()> {
        self.connection.move_to_current_runtime()?;
        let mut next_arrival = Instant::now();
        let mut timer = std::pin::pin!(tokio::time::sleep_until(next_arrival.into()));
        let workers = Vec::from_iter(self.workload.inboxes.keys().copied());
        let excluded_count = (workers.len() as f64 * EXCLUDED_SHARE).ceil() as usize;
        let excluded = workers.choose_multiple(&mut self.random, excluded_count);
        let mut excluded = Vec::from_iter(excluded.copied());
        let mut new_excluded = None;
        let mut next_exclusion_at = next_arrival;
        let gaps = Exp::new(self.workload.rate).unwrap();
        loop {
            tokio::select! {
                biased;
                message = self.connection.read_frame(MAX_FRAME_BYTES) => {
                    if let Message::PlanReply(reply) = message?
                        && let Some(response) = self.handle_reply(reply)
                    {
                        // The response leaves with the next request.
                        self.connection.queue_frame(&response)?;
                    }
                    continue;
                }
                () = &mut timer => {}
            }
            while next_arrival <= Instant::now() {
                next_arrival += Duration::from_secs_f64(gaps.sample(&mut self.random));
                let request = self.create_new_request();
                self.unsent_requests.push(request);
            }
            if next_arrival >= next_exclusion_at {
                next_exclusion_at += EXCLUSION_CHANGE_INTERVAL;
                excluded.rotate_left(1);
                excluded[0] = *workers.choose(&mut self.random).unwrap();
                let sorted = BTreeSet::from_iter(excluded.iter().copied());
                new_excluded = Some(sorted.into_iter().collect());
            }
            self.advance_backlog()?;
            for request in self.unsent_requests.drain(..) {
                let message = Message::PlanRequest(Arc::new(PlanRequest {
                    new_excluded_workers: new_excluded.take(),
                    ..request.plan_request.clone()
                }));
                self.connection.queue_frame(&message)?;
                let (attempt, sent_at) = (request.plan_request.attempt, Instant::now());
                (self.open_requests).insert(attempt, OpenRequest { sent_at, request });
            }
            self.connection.flush().await?;
            timer.as_mut().reset(next_arrival.into());
        }
    }

    /// Refills the backlog, cancels its overdue attempts and starts those that are due.
    fn advance_backlog(&mut self) -> std::io::Result<()> {
        let now = Instant::now();
        let size = self.workload.backlog_size.load(Ordering::Relaxed);
        self.backlog.truncate(size);
        for _ in (self.backlog.count_answers()..size).take(MAX_INTERRUPTIONS_PER_ARRIVAL) {
            let request = self.create_resumption();
            self.backlog.queue_answer(now, request);
        }
        let (mut resumption_count, mut timeout_count) = (0, 0);
        while let Some((_, attempt)) =
            (self.resumption_timeouts).pop_front_if(|(timeout_at, _)| *timeout_at <= now)
        {
            if let Some(open) = self.open_requests.remove(&attempt) {
                timeout_count += 1;
                (self.connection).queue_frame(&Message::PlanCancelled(attempt))?;
                (self.backlog).record_deferral(now, open.request, &mut self.random);
            }
        }
        while let Some(request) = self.backlog.start_resumption(now) {
            resumption_count += 1;
            let timeout = (
                now + self.backlog.get_reply_timeout(),
                request.plan_request.attempt,
            );
            self.resumption_timeouts.push_back(timeout);
            self.unsent_requests.push(request);
        }
        let mut samples = self.workload.samples.lock().unwrap();
        samples.resumption_count += resumption_count;
        samples.resumption_timeout_count += timeout_count;
        Ok(())
    }

    /// Returns the admission or cancellation of the reply's plan.
    fn handle_reply(&mut self, reply: PlanReply) -> Option<Message> {
        let mut open = self.open_requests.remove(&reply.attempt)?;
        let latency = open.sent_at.elapsed();
        let mut samples = self.workload.samples.lock().unwrap();
        let is_resumed = open.request.plan_request.is_resumed();
        samples.latencies.extend((!is_resumed).then_some(latency));
        let plan = match reply.result {
            Ok(plan) => plan,
            Err(_) if is_resumed => {
                (self.backlog).record_deferral(Instant::now(), open.request, &mut self.random);
                return None;
            }
            Err(reason) => {
                samples.refusal_count += 1;
                samples.saturation_count += usize::from(matches!(
                    reason,
                    RefusalReason::SchedulerOverload | RefusalReason::Unavailable
                ));
                return None;
            }
        };
        if is_resumed {
            samples.resumed_count += 1;
            self.backlog.record_plan();
        } else if self.random.random_bool(CANCELLED_SHARE) {
            let plan_request = &mut open.request.plan_request;
            plan_request.attempt.number += 1;
            plan_request.busy_workers.push(plan.decode.worker);
            self.unsent_requests.push(open.request);
            return Some(Message::PlanCancelled(reply.attempt));
        } else {
            samples.admission_count += 1;
            samples.late_count += usize::from(latency > PLAN_TIMEOUT);
        }
        drop(samples);
        self.start_jobs(&open, &plan);
        Some(Message::PlanAdmitted(reply.attempt))
    }

    fn create_new_request(&mut self) -> Request {
        let is_upload = self.random.random_bool(UPLOAD_SHARE);
        let is_in_dram = self.random.random_bool(DRAM_FOLLOW_UP_SHARE);
        let tier = if is_in_dram { Tier::Dram } else { Tier::Ssd };
        self.create_request((!is_upload).then_some(tier))
    }

    fn create_resumption(&mut self) -> Request {
        let is_stored = self.random.random_bool(STORED_RESUMPTION_SHARE);
        let mut request = self.create_request(is_stored.then_some(Tier::Ssd));
        request.plan_request.is_admitted = true;
        request.plan_request.first_token_budget = Duration::from_millis(500);
        request
    }

    /// Returns a request for a document in `tier`, or else for a new one.
    fn create_request(&mut self, tier: Option<Tier>) -> Request {
        let (random, document_count) = (&mut self.random, self.workload.document_count);
        let dram_count = (document_count as f64 * DRAM_SHARE) as u64;
        let document = match tier {
            None => NEXT_DOCUMENT.fetch_add(1, Ordering::Relaxed),
            Some(Tier::Dram) => random.random_range(0..dram_count),
            Some(Tier::Ssd) => random.random_range(dram_count..document_count),
        };
        let (length, follow_up_count) = derive_lengths(document);
        let cached_blocks = tier.map_or(0, |_| length + follow_up_count);
        let block_count = length.max(cached_blocks + 1);
        let block_tokens = ModelConfig::default().block_tokens;
        let plan_request = PlanRequest {
            attempt: AttemptId {
                request: RequestId(random.random()),
                number: 0,
            },
            chain: (0..block_count)
                .map(|index| derive_key(document, index))
                .collect(),
            prompt_tokens: block_count * block_tokens + random.random_range(0..block_tokens),
            limits: LIMITS,
            first_token_budget: Duration::from_secs(2),
            deadline_after: Duration::from_secs(112),
            round_trip: Duration::from_millis(1),
            ..PlanRequest::default()
        };
        Request {
            plan_request,
            cached_blocks,
        }
    }

    fn start_jobs(&mut self, open: &OpenRequest, plan: &Plan) {
        let (model, request) = (ModelConfig::default(), &open.request);
        let PlanRequest {
            attempt,
            prompt_tokens,
            ..
        } = request.plan_request;
        let start_job = |assignment: &Assignment, token_count, after| {
            let job = Job {
                attempt,
                prompt_tokens,
                token_count,
                time: open.sent_at + after,
            };
            let mut inbox = self.workload.inboxes[&assignment.worker].lock().unwrap();
            inbox.jobs.push(job);
            inbox.add_fetches(&assignment.fetches);
        };
        let overhead = if plan.prefill.len() > 1 {
            SPLIT_OVERHEAD
        } else {
            1.0
        };
        let mut start = request.cached_blocks * model.block_tokens;
        for (position, segment) in plan.prefill.iter().enumerate() {
            let is_last = position + 1 == plan.prefill.len();
            let end = if is_last {
                prompt_tokens
            } else {
                start.max(segment.block_count * model.block_tokens)
            };
            start_job(
                segment,
                (f64::from(end - start) * overhead) as u32,
                segment.due_after,
            );
            start = end;
        }
        let lengths = Geometric::new(1.0 / f64::from(model.mean_output_tokens)).unwrap();
        let output_tokens = (lengths.sample(&mut self.random) as u32 + 1).min(LIMITS.max_tokens);
        start_job(
            &plan.decode,
            output_tokens,
            plan.predicted_first_token_after,
        );
    }
}
