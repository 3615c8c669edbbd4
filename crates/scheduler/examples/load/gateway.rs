//! A gateway that asks for plans on an open-loop schedule. It excludes some workers, and
//! cancels some plans as if a worker had rejected them.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfleet_model::{ModelConfig, SPLIT_OVERHEAD};
use kvfleet_protocol::{
    Assignment, AttemptId, MAX_FRAME_BYTES, Message, NodeId, Plan, PlanReply, PlanRequest,
    RequestId,
};
use kvfleet_transport::Connection;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp, Geometric};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use crate::documents::{DRAM_SHARE, derive_key, derive_lengths};
use crate::worker::{Inbox, Job, LIMITS, NEXT_DOCUMENT};

const UPLOAD_SHARE: f64 = 0.3;
/// Follow-ups within the time that DRAM holds a document.
const DRAM_FOLLOW_UP_SHARE: f64 = 0.77;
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
    /// From the write of a request to the read of its reply.
    pub latencies: Vec<Duration>,
    pub refusal_count: usize,
    pub admission_count: usize,
    /// The admissions whose plans came after `PLAN_TIMEOUT`.
    pub late_count: usize,
}

struct OpenRequest {
    sent_at: Instant,
    request: Arc<PlanRequest>,
    cached_blocks: u32,
}

pub struct FakeGateway {
    pub rate: f64,
    pub document_count: u64,
    pub inboxes: Arc<FxHashMap<NodeId, Arc<Mutex<Inbox>>>>,
    pub samples: Arc<Mutex<Samples>>,
}

impl FakeGateway {
    pub async fn run(self, seed: u64, mut connection: Connection) -> std::io::Result<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut open_requests = FxHashMap::default();
        let mut next_arrival = Instant::now();
        let mut timer = std::pin::pin!(tokio::time::sleep_until(next_arrival.into()));
        let workers = Vec::from_iter(self.inboxes.keys().copied());
        let excluded_count = (workers.len() as f64 * EXCLUDED_SHARE).ceil() as usize;
        let mut excluded = Vec::from_iter(
            workers
                .choose_multiple(&mut random, excluded_count)
                .copied(),
        );
        let mut new_excluded = None;
        let mut next_exclusion_at = next_arrival;
        let mut unsent_requests = Vec::new();
        loop {
            tokio::select! {
                            biased;
                            message = connection.read_frame(MAX_FRAME_BYTES) => {
                                if let Message::PlanReply(reply) = message? {
                                    let open = open_requests.remove(&reply.attempt).unwrap();
                                    // The response leaves with the next request.
                                    let response = self.handle_reply(open, reply, &mut unsent_requests, &mut random);
                                    response.map_or(Ok(()), |message| connection.queue_frame(&message))?;
                                }
                            }
                            () = &mut timer => {
                                while next_arrival <= Instant::now() {
                                    let gap = Exp::new(self.rate).unwrap().sample(&mut random);
                                    next_arrival += Duration::from_secs_f64(gap);
                                    unsent_requests.push(self.create_request(&mut random));
                                }
                                if next_arrival >= next_exclusion_at {
                                    next_exclusion_at += EXCLUSION_CHANGE_INTERVAL;
                                    excluded.rotate_left(1);
                                    excluded[0] = *workers.choose(&mut random).unwrap();
                                    let sorted = BTreeSet::from_iter(excluded.iter().copied());
                                    new_excluded = Some(sorted.into_iter().collect());
                                }
                                for (mut request, cached_blocks) in unsent_requests.drain(..) {
            request.new_excluded_workers = new_excluded.take();
                                    let (sent_at, request) = (Instant::now(), Arc::new(request));
                                    connection.queue_frame(&Message::PlanRequest(request.clone()))?;
                                    open_requests.insert(request.attempt, OpenRequest { sent_at, request, cached_blocks });
                                }
                                connection.flush().await?;
                                timer.as_mut().reset(next_arrival.into());
                            }
                        }
        }
    }

    /// Returns the admission or cancellation of the reply's plan.
    fn handle_reply(
        &self,
        open: OpenRequest,
        reply: PlanReply,
        unsent_requests: &mut Vec<(PlanRequest, u32)>,
        random: &mut impl Rng,
    ) -> Option<Message> {
        let (latency, mut samples) = (open.sent_at.elapsed(), self.samples.lock().unwrap());
        samples.latencies.push(latency);
        samples.refusal_count += usize::from(reply.result.is_err());
        let plan = reply.result.ok()?;
        if random.random_bool(CANCELLED_SHARE) {
            let mut request = Arc::unwrap_or_clone(open.request);
            request.attempt.number += 1;
            request.busy_workers.push(plan.decode.worker);
            unsent_requests.push((request, open.cached_blocks));
            return Some(Message::PlanCancelled(reply.attempt));
        }
        samples.admission_count += 1;
        samples.late_count += usize::from(latency > PLAN_TIMEOUT);
        drop(samples);
        self.start_jobs(reply.attempt, &open, &plan, random);
        Some(Message::PlanAdmitted(reply.attempt))
    }

    fn create_request(&self, random: &mut impl Rng) -> (PlanRequest, u32) {
        let is_upload = random.random_bool(UPLOAD_SHARE);
        let dram_count = (self.document_count as f64 * DRAM_SHARE) as u64;
        let document = match (is_upload, random.random_bool(DRAM_FOLLOW_UP_SHARE)) {
            (true, _) => NEXT_DOCUMENT.fetch_add(1, Ordering::Relaxed),
            (false, true) => random.random_range(0..dram_count),
            (false, false) => random.random_range(dram_count..self.document_count),
        };
        let (length, follow_up_count) = derive_lengths(document);
        let cached_blocks = if is_upload {
            0
        } else {
            length + follow_up_count
        };
        let block_count = length.max(cached_blocks + 1);
        let block_tokens = ModelConfig::default().block_tokens;
        let request = PlanRequest {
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
        (request, cached_blocks)
    }

    fn start_jobs(
        &self,
        attempt: AttemptId,
        request: &OpenRequest,
        plan: &Plan,
        random: &mut impl Rng,
    ) {
        let model = ModelConfig::default();
        let prompt_tokens = request.request.prompt_tokens;
        let start_job = |assignment: &Assignment, token_count, after| {
            let job = Job {
                attempt,
                prompt_tokens,
                token_count,
                time: request.sent_at + after,
            };
            let mut inbox = self.inboxes[&assignment.worker].lock().unwrap();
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
        let output_tokens = (lengths.sample(random) as u32 + 1).min(LIMITS.max_tokens);
        start_job(
            &plan.decode,
            output_tokens,
            plan.predicted_first_token_after,
        );
    }
}
