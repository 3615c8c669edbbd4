//! A gateway that asks for plans on an open-loop schedule and admits every one.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfleet_model::{ModelConfig, SPLIT_OVERHEAD};
use kvfleet_protocol::{
    AttemptId, MAX_FRAME_BYTES, Message, NodeId, Plan, PlanRequest, RequestId, TenantId,
};
use kvfleet_transport::Connection;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp, Geometric};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

use crate::documents::{DRAM_SHARE, derive_key, derive_lengths};
use crate::worker::{Inbox, Job, LIMITS, NEXT_DOCUMENT};

const UPLOAD_SHARE: f64 = 0.3;
/// Follow-ups within the time that DRAM holds a document.
const DRAM_FOLLOW_UP_SHARE: f64 = 0.77;

#[derive(Default)]
pub struct Samples {
    /// From the write of a request to the read of its reply.
    pub latencies: Vec<Duration>,
    pub refusal_count: usize,
}

struct OpenRequest {
    sent_at: Instant,
    prompt_tokens: u32,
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
        loop {
            tokio::select! {
                biased;
                message = connection.read_frame(MAX_FRAME_BYTES) => {
                    if let Message::PlanReply(reply) = message? {
                        let request: OpenRequest = open_requests.remove(&reply.attempt).unwrap();
                        let mut samples = self.samples.lock().unwrap();
                        samples.latencies.push(request.sent_at.elapsed());
                        samples.refusal_count += usize::from(reply.result.is_err());
                        drop(samples);
                        if let Ok(plan) = reply.result {
                            self.start_jobs(reply.attempt, &request, &plan, &mut random);
                            // It leaves with the next request.
                            connection.queue_frame(&Message::PlanAdmitted(reply.attempt))?;
                        }
                    }
                }
                () = &mut timer => {
                    while next_arrival <= Instant::now() {
                        let gap = Exp::new(self.rate).unwrap().sample(&mut random);
                        next_arrival += Duration::from_secs_f64(gap);
                        let (request, cached_blocks) = self.create_request(&mut random);
                        let (sent_at, prompt_tokens) = (Instant::now(), request.prompt_tokens);
                        open_requests.insert(request.attempt, OpenRequest { sent_at, prompt_tokens, cached_blocks });
                        connection.queue_frame(&Message::PlanRequest(Arc::new(request)))?;
                    }
                    connection.flush().await?;
                    timer.as_mut().reset(next_arrival.into());
                }
            }
        }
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
            tenant: TenantId::default(),
            priority: 0,
            chain: (0..block_count)
                .map(|index| derive_key(document, index))
                .collect(),
            prompt_tokens: block_count * block_tokens + random.random_range(0..block_tokens),
            limits: LIMITS,
            first_token_budget: Duration::from_secs(2),
            deadline_after: Duration::from_secs(112),
            is_admitted: false,
            is_credited: false,
            salt: 0,
            deletion_epoch: 0,
            round_trip: Duration::from_millis(1),
            excluded_workers: Vec::new(),
            busy_workers: Vec::new(),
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
        let prompt_tokens = request.prompt_tokens;
        let start_job = |worker, token_count, after| {
            let job = Job {
                attempt,
                prompt_tokens,
                token_count,
                time: request.sent_at + after,
            };
            self.inboxes[&worker].lock().unwrap().jobs.push(job);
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
                segment.worker,
                (f64::from(end - start) * overhead) as u32,
                segment.due_after,
            );
            start = end;
        }
        let lengths = Geometric::new(1.0 / f64::from(model.mean_output_tokens)).unwrap();
        let output_tokens = (lengths.sample(random) as u32 + 1).min(LIMITS.max_tokens);
        start_job(
            plan.decode.worker,
            output_tokens,
            plan.predicted_first_token_after,
        );
    }
}
