//! The built-in workloads.

use std::f64::consts::TAU;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use kvfleet_protocol::OutputLimits;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, StandardNormal, Zipf};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashSet;

use super::schedule::{ArrivalClock, RateCycle};
use super::sessions::SessionPool;
use super::{
    ContentKind, FleetSize, RequestClass, RunPlan, ScheduledRequest, WorkloadName, WorkloadOptions,
    create_segment,
};
use crate::{PromptContent, Segment};

pub(super) const FOLLOW_UP_SHARE: f64 = 0.7;
const MEDIAN_THINK_TIME: Duration = Duration::from_secs(120);
/// The median that makes the mean 60,000 tokens after clipping.
const MEDIAN_DOCUMENT_TOKENS: f64 = 45_594.8;
const DOCUMENT_SIGMA: f64 = 0.8;
pub(super) const QUESTION_TOKENS: u32 = 500;
pub(super) const HOT_SHARE: f64 = 0.25;
const HOT_PREFIX_TOKENS: u32 = 80_000;
/// The seeding request precedes the hot traffic by this much, so that it has finished prefill
/// and its blocks are still in DRAM.
const HOT_SEED_LEAD: Duration = Duration::from_secs(5);
const LIBRARY_SHARE: f64 = 0.5;
const LIBRARY_DOCUMENT_COUNT: f64 = 100_000.0;
const LIBRARY_ZIPF_EXPONENT: f64 = 1.1;
/// The number of simultaneous questions about one document of `parallel-questions`.
const PARALLEL_QUESTION_COUNTS: RangeInclusive<u32> = 4..=20;

/// The seconds and the share of the load of each phase of `bursty`.
const BURSTY_PHASES: [(f64, f64); 2] = [(9.0, 0.8), (3.0, 1.6)];

#[derive(Clone, Copy)]
struct Session {
    number: u32,
    /// The tokens after the library document, or all of them.
    own_tokens: u32,
    /// The rank of the library document that the prompt starts with, or 0.
    library_rank: u32,
}

pub(super) fn get_rate_at_full_load(workload: WorkloadName, fleet: FleetSize) -> f64 {
    match workload {
        WorkloadName::DecodeBound | WorkloadName::ParallelQuestions => {
            2.5 * fleet.get_nominal_prefill_workers()
        }
        WorkloadName::ShiftingMix => 3.0 * f64::from(fleet.get_worker_count()),
        _ => 7.5 * fleet.get_nominal_prefill_workers(),
    }
}

/// Returns the follow-up share and the mean output length of `shifting-mix`, after `cycles`
/// periods. The ideal prefill share starts at 40% and rises. With the default hardware, a request
/// always takes the worker time of a `rated` one.
fn get_shifted_mix(cycles: f64) -> (f64, f64) {
    const WORKER_SECONDS: f64 = 0.287;
    const PREFILL_TOKENS_PER_SECOND: f64 = 160_000.0;
    const DECODE_TOKEN_STEPS_PER_SECOND: f64 = 4e6 / 0.028;
    const UPLOAD_TOKENS: f64 = 60_000.0;
    // A follow-up computes its question and, on average, half a block of its parent.
    const FOLLOW_UP_TOKENS: f64 = QUESTION_TOKENS as f64 + 256.0;
    let prefill_share = 0.45 + 0.25 * (cycles * TAU - 0.2_f64.asin()).sin();
    let prefill_tokens = prefill_share * WORKER_SECONDS * PREFILL_TOKENS_PER_SECOND;
    let upload_share = (prefill_tokens - FOLLOW_UP_TOKENS) / (UPLOAD_TOKENS - FOLLOW_UP_TOKENS);
    let context_tokens = UPLOAD_TOKENS + f64::from(QUESTION_TOKENS) / upload_share;
    let token_steps = (1.0 - prefill_share) * WORKER_SECONDS * DECODE_TOKEN_STEPS_PER_SECOND;
    (1.0 - upload_share, token_steps / context_tokens)
}

pub(super) fn get_hot_segment(seed: u64) -> Segment {
    create_segment(seed, ContentKind::HotPrefix, 0, HOT_PREFIX_TOKENS)
}

pub(super) fn create_arrival(
    workload: WorkloadName,
    at: Duration,
    class: RequestClass,
    tenant_index: u16,
    prompt: PromptContent,
    shared_tokens: u32,
) -> ScheduledRequest {
    let max_tokens = match workload {
        WorkloadName::DecodeBound | WorkloadName::ParallelQuestions => 6144,
        WorkloadName::TightDeadlines => 1000,
        _ => 2048,
    };
    let limits = OutputLimits {
        max_tokens,
        min_tokens: 0,
        ignore_eos: false,
    };
    let mut arrival = ScheduledRequest::new(at, class, tenant_index, prompt, limits, shared_tokens);
    if workload == WorkloadName::TightDeadlines {
        arrival.timeout = Duration::from_secs(30);
    }
    arrival
}

/// Returns the arrivals with set times, in order: the hot prefix's seeding request and the burst.
/// They belong to the first tenant.
pub(super) fn create_fixed_arrivals(
    options: &WorkloadOptions,
    plan: &RunPlan,
) -> Vec<ScheduledRequest> {
    let seed = options.seed;
    let document = create_segment(seed, ContentKind::BurstDocument, 0, options.burst_tokens);
    let burst_at = options.burst_at.unwrap_or(plan.scored_time.start);
    let burst = (0..options.burst).map(|number| {
        let question = (options.burst > 1).then(|| {
            create_segment(
                seed,
                ContentKind::BurstQuestion,
                number.into(),
                QUESTION_TOKENS,
            )
        });
        let prompt = [document].into_iter().chain(question).collect();
        let shared_tokens = if number == 0 { 0 } else { document.token_count };
        if let Some(max_tokens) = options.burst_output_tokens {
            let limits = OutputLimits {
                max_tokens,
                min_tokens: 0,
                ignore_eos: true,
            };
            return ScheduledRequest::new(
                burst_at,
                RequestClass::Burst,
                0,
                prompt,
                limits,
                shared_tokens,
            );
        }
        create_arrival(
            options.workload,
            burst_at,
            RequestClass::Burst,
            0,
            prompt,
            shared_tokens,
        )
    });
    let hot_seed = plan.hot_time.as_ref().map(|hot_time| {
        let at = hot_time.start.saturating_sub(HOT_SEED_LEAD);
        let prompt = [get_hot_segment(seed)].into_iter().collect();
        let mut arrival = create_arrival(
            options.workload,
            at,
            RequestClass::HotPrefixSeed,
            0,
            prompt,
            0,
        );
        arrival.limits.max_tokens = 1;
        arrival
    });
    let mut arrivals: Vec<ScheduledRequest> = burst.chain(hot_seed).collect();
    arrivals.sort_by_key(|arrival| arrival.at);
    arrivals
}

pub(super) fn sample_document_tokens(random: &mut impl Rng) -> u32 {
    let deviation: f64 = random.sample(StandardNormal);
    (MEDIAN_DOCUMENT_TOKENS * (DOCUMENT_SIGMA * deviation).exp()).clamp(2000.0, 200_000.0) as u32
}

/// Poisson arrivals. Times are in seconds.
pub(super) struct SyntheticTraffic {
    workload: WorkloadName,
    seed: u64,
    random: Xoshiro256PlusPlus,
    clock: ArrivalClock,
    /// Present for `shifting-mix`.
    mix_period: Option<Duration>,
    hot_time: Range<Duration>,
    tenant_distribution: WeightedIndex<f64>,
    namespace_indices: Vec<u16>,
    /// One for each tenant entry.
    session_pools: Vec<SessionPool<Session>>,
    session_count: u32,
    library_distribution: Zipf<f64>,
    /// The namespace index and content id of each shared segment that has been sent.
    sent_segments: FxHashSet<(u16, u64)>,
    /// The remaining questions of the last arrival of `parallel-questions`.
    pending_arrivals: std::vec::IntoIter<ScheduledRequest>,
}

impl SyntheticTraffic {
    pub fn new(
        options: &WorkloadOptions,
        plan: &RunPlan,
        namespace_indices: Vec<u16>,
    ) -> anyhow::Result<Self> {
        let mut rate_at_full_load = get_rate_at_full_load(options.workload, plan.fleet);
        if options.workload == WorkloadName::ParallelQuestions {
            let (min_count, max_count) = PARALLEL_QUESTION_COUNTS.into_inner();
            rate_at_full_load /= f64::from(min_count).midpoint(max_count.into());
        }
        let cycle = match options.workload {
            WorkloadName::Bursty => RateCycle {
                phases: BURSTY_PHASES.into(),
            },
            _ => RateCycle::new_constant(),
        };
        let load = plan.load.unwrap_or_default();
        let median_think_time = options.scale_time(MEDIAN_THINK_TIME).as_secs_f64();
        Ok(Self {
            workload: options.workload,
            seed: options.seed,
            random: Xoshiro256PlusPlus::seed_from_u64(options.seed),
            clock: ArrivalClock::new(load, &options.load_steps, rate_at_full_load, cycle),
            mix_period: (options.workload == WorkloadName::ShiftingMix)
                .then(|| options.get_mix_period()),
            hot_time: plan.hot_time.clone().unwrap_or_default(),
            tenant_distribution: WeightedIndex::new(
                plan.tenants.iter().map(|tenant| tenant.share),
            )?,
            session_pools: plan
                .tenants
                .iter()
                .map(|_| SessionPool::new(median_think_time))
                .collect(),
            namespace_indices,
            session_count: 0,
            pending_arrivals: Default::default(),
            library_distribution: Zipf::new(LIBRARY_DOCUMENT_COUNT, LIBRARY_ZIPF_EXPONENT)?,
            sent_segments: [(0, get_hot_segment(options.seed).content_id)]
                .into_iter()
                .collect(),
        })
    }

    fn start_session(&mut self, own_tokens: u32, library_rank: u32) -> Session {
        self.session_count += 1;
        Session {
            number: self.session_count,
            own_tokens,
            library_rank,
        }
    }

    fn get_library_segment(&self, rank: u32) -> Segment {
        let segment = create_segment(self.seed, ContentKind::LibraryDocument, rank.into(), 0);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(segment.content_id);
        Segment {
            token_count: sample_document_tokens(&mut random),
            ..segment
        }
    }

    fn get_own_segment(&self, session: Session) -> Segment {
        create_segment(
            self.seed,
            ContentKind::Session,
            session.number.into(),
            session.own_tokens,
        )
    }

    fn get_session_prompt(&self, session: Session) -> PromptContent {
        let document =
            (session.library_rank > 0).then(|| self.get_library_segment(session.library_rank));
        document
            .into_iter()
            .chain([self.get_own_segment(session)])
            .collect()
    }

    /// Marks `segment` as sent, and returns its length if the tenant had sent it before.
    fn mark_sent(&mut self, tenant_index: usize, segment: Segment) -> u32 {
        let key = (self.namespace_indices[tenant_index], segment.content_id);
        if self.sent_segments.insert(key) {
            0
        } else {
            segment.token_count
        }
    }

    /// Returns the questions about one new document.
    fn draw_parallel_questions(
        &mut self,
        at: Duration,
        tenant_index: u16,
    ) -> Vec<ScheduledRequest> {
        let token_count = sample_document_tokens(&mut self.random);
        let session = self.start_session(token_count, 0);
        let document = self.get_own_segment(session);
        let question_count = self.random.random_range(PARALLEL_QUESTION_COUNTS);
        let create_question = |number| {
            let question = self.start_session(QUESTION_TOKENS, 0);
            let prompt = [document, self.get_own_segment(question)]
                .into_iter()
                .collect();
            let (class, shared_tokens) = match number {
                0 => (RequestClass::Upload, 0),
                _ => (RequestClass::SharedDocument, token_count),
            };
            create_arrival(
                self.workload,
                at,
                class,
                tenant_index,
                prompt,
                shared_tokens,
            )
        };
        (0..question_count).map(create_question).collect()
    }

    /// Returns a request's class, its prompt and the length of its previously sent prefix.
    fn draw_request(
        &mut self,
        at: Duration,
        tenant_index: usize,
        follow_up_share: f64,
    ) -> (RequestClass, PromptContent, u32) {
        let now = self.clock.get_seconds();
        if self.hot_time.contains(&at) && self.random.random_bool(HOT_SHARE) {
            let prefix = get_hot_segment(self.seed);
            let question = self.start_session(QUESTION_TOKENS, 0);
            let prompt = [prefix, self.get_own_segment(question)]
                .into_iter()
                .collect();
            return (
                RequestClass::HotPrefix,
                prompt,
                self.mark_sent(tenant_index, prefix),
            );
        }
        let parent = (self.random.random_bool(follow_up_share))
            .then(|| self.session_pools[tenant_index].take_session(now, &mut self.random));
        let (class, session) = if let Some(parent) = parent.flatten() {
            let own_tokens = parent.own_tokens + QUESTION_TOKENS;
            (
                RequestClass::FollowUp,
                Session {
                    own_tokens,
                    ..parent
                },
            )
        } else if self.workload == WorkloadName::SharedDocuments
            && self.random.random_bool(LIBRARY_SHARE)
        {
            // Without its own question, every reader of a document would get the same answer,
            // and the most popular document's answer length would set the decode load.
            let rank = self.random.sample(self.library_distribution) as u32;
            (
                RequestClass::SharedDocument,
                self.start_session(QUESTION_TOKENS, rank),
            )
        } else {
            let token_count = sample_document_tokens(&mut self.random);
            (RequestClass::Upload, self.start_session(token_count, 0))
        };
        self.session_pools[tenant_index].insert_session(now, session);
        let prompt = self.get_session_prompt(session);
        let shared_tokens = match class {
            RequestClass::FollowUp => prompt.get_token_count() - QUESTION_TOKENS,
            RequestClass::SharedDocument => self.mark_sent(tenant_index, prompt.segments[0]),
            _ => 0,
        };
        (class, prompt, shared_tokens)
    }
}

impl Iterator for SyntheticTraffic {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        if let Some(arrival) = self.pending_arrivals.next() {
            return Some(arrival);
        }
        // Gaps are memoryless, so a gap that crosses a change of the rate is drawn again.
        let gap = self.random.sample(Exp1);
        let at = self.clock.advance_time(gap, |_| self.random.sample(Exp1))?;
        let tenant_index = self.random.sample(&self.tenant_distribution);
        if self.workload == WorkloadName::ParallelQuestions {
            self.pending_arrivals = self
                .draw_parallel_questions(at, tenant_index as u16)
                .into_iter();
            return self.pending_arrivals.next();
        }
        let shifted_mix =
            (self.mix_period).map(|period| get_shifted_mix(at.div_duration_f64(period)));
        let follow_up_share = shifted_mix.map_or(FOLLOW_UP_SHARE, |(share, _)| share);
        let (class, prompt, shared_tokens) = self.draw_request(at, tenant_index, follow_up_share);
        let mut arrival = create_arrival(
            self.workload,
            at,
            class,
            tenant_index as u16,
            prompt,
            shared_tokens,
        );
        // The model's own mean length is fixed, so a drifting one needs `ignore_eos`.
        if let Some((_, mean_output_tokens)) = shifted_mix {
            let output_tokens = mean_output_tokens * self.random.sample::<f64, _>(Exp1);
            arrival.set_limits(OutputLimits {
                max_tokens: output_tokens as u32 + 1,
                min_tokens: 0,
                ignore_eos: true,
            });
        }
        Some(arrival)
    }
}
