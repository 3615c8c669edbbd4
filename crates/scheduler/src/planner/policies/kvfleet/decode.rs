//! Chooses the decode worker. See journal/decode-forecast.md.

use kvfleet_config::{DecodeForecast, DecodePacking, PolicyConfig};
use kvfleet_protocol::{Role, Tier};
use smallvec::SmallVec;

use super::fetch::{price_link_time, price_pins};
use crate::WorkerIndex;
use crate::planner::PlannerRng;
use crate::planner::context::PlanContext;
use crate::planner::load::DecodeLoad;

const LEAST_LOADED_CANDIDATES: usize = 3;
const BEST_FIT_CANDIDATES: usize = 3;
/// What filling a worker's whole capacity costs, in seconds of latency.
const FILL_COST_SECONDS: f64 = 0.25;
/// Keeps the link of a worker that has just started from saturating while its memory fills.
const INGRESS_PRICE_FACTOR: f64 = 4.0;
/// While packing: what leaving a worker's whole capacity free costs.
const GAP_COST_SECONDS: f64 = 2.0;
/// Packing starts when the least loaded worker has less free than this many of the longest prompts...
const PACKING_PROMPT_COUNT: f64 = 1.5;
/// ...and less than this share of its memory. Until then, even batches give the most throughput.
const PACKING_FREE_SHARE: f64 = 0.35;
/// The weight of one sample in the mean credit.
const CREDIT_SMOOTHING: f64 = 0.01;
/// The share of the longest prompt's length that is remembered at each further request.
const LONGEST_PROMPT_RETENTION: f64 = 0.9995;
/// The memory that a worker keeps free for each running sequence before it starts another.
const GROWTH_TOKENS_PER_SEQUENCE: f64 = 256.0;
/// The forecast counts on this many standard deviations less than the mean.
const FORECAST_DEVIATIONS: f64 = 2.3;
/// What a sequence that may wait for memory costs, in seconds of latency.
const OVERBOOKING_COST_SECONDS: f64 = 0.02;

/// What a request needs from the decode pool.
pub struct DecodeWork<'a> {
    /// The candidates that hold the most blocks.
    pub holders: &'a [WorkerIndex],
    /// The prompt and the predicted output.
    pub final_tokens: f64,
    /// When the blocks arrive.
    pub ready_time: f64,
    /// The sequence must have its memory by then.
    pub latest_start_time: f64,
    /// With slower steps, a long answer would miss its deadline.
    pub max_step_seconds: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct DecodeChoice {
    pub worker: WorkerIndex,
    /// Whether the memory will be free by the latest start time.
    pub has_room: bool,
    pub step_seconds: f64,
    /// When the worker's link can have received the blocks that it lacks.
    pub link_time: f64,
    cost: f64,
}

/// Returns the memory beyond its free memory that `decode` can promise for `time`.
fn forecast_credit_tokens(
    context: &PlanContext,
    config: &PolicyConfig,
    decode: &DecodeLoad,
    time: f64,
) -> f64 {
    let deviations = match config.decode_forecast {
        DecodeForecast::Hazard => FORECAST_DEVIATIONS,
        DecodeForecast::Mean => 0.0,
        DecodeForecast::None => return 0.0,
    };
    // A worker that its step time limits starts sequences without waiting for memory.
    if decode.get_capacity_tokens() < decode.memory_tokens {
        return 0.0;
    }
    let freed = decode.forecast_freed_tokens(time, &context.fleet.output_lengths);
    (freed.mean - deviations * freed.variance.sqrt()).max(0.0)
}

fn count_needed_tokens(decode: &DecodeLoad, work: &DecodeWork) -> f64 {
    work.final_tokens + GROWTH_TOKENS_PER_SEQUENCE * decode.get_sequence_count() as f64
}

fn evaluate_worker(
    context: &PlanContext,
    config: &PolicyConfig,
    work: &DecodeWork,
    worker: WorkerIndex,
    is_packing: bool,
) -> DecodeChoice {
    let view = &context.fleet[worker];
    let decode = &view.decode;
    let spare_tokens = decode.get_free_tokens() - count_needed_tokens(decode, work);
    let is_overbooked = spare_tokens < 0.0 && decode.get_sequence_count() > 0;
    let has_room = !is_overbooked
        || spare_tokens + forecast_credit_tokens(context, config, decode, work.latest_start_time)
            >= 0.0;
    let step_seconds =
        decode.predict_step_seconds(decode.get_committed_tokens() + work.final_tokens);

    let blocks = 0..context.get_block_count();
    let received_blocks = blocks.end
        - context
            .get_local_blocks(worker)
            .count_blocks(&blocks, Some(Tier::Dram));
    let link_seconds = f64::from(received_blocks) * view.ingress.seconds_per_block;
    let link_time = if received_blocks == 0 {
        context.now
    } else {
        view.ingress.get_free_time(context.now) + link_seconds
    };
    let spare_share = spare_tokens / decode.get_capacity_tokens();
    let cost = (link_time - work.ready_time).max(0.0)
        + link_seconds
        + price_pins(context, worker, received_blocks)
        + price_link_time(&view.ingress, context.now, received_blocks) * INGRESS_PRICE_FACTOR
        + spare_share
            * if is_packing && has_room {
                GAP_COST_SECONDS
            } else {
                -FILL_COST_SECONDS
            }
        + if is_overbooked {
            OVERBOOKING_COST_SECONDS
        } else {
            0.0
        }
        + (step_seconds / work.max_step_seconds - 1.0).max(0.0) * context.first_token_target;
    DecodeChoice {
        worker,
        has_room,
        step_seconds,
        link_time,
        cost,
    }
}

#[derive(Debug, Default)]
pub struct DecodePlacer {
    /// A moving average of the workers' forecast credit while the pool is nearly full.
    credit_tokens: f64,
    longest_prompt_tokens: f64,
}

impl DecodePlacer {
    /// Returns the share of the pool's capacity that is committed beyond what will be freed in time.
    pub fn forecast_occupancy(&self, context: &PlanContext) -> f64 {
        let fleet = context.fleet;
        let credit_tokens = self.credit_tokens * fleet.decode_ranking.get_worker_count() as f64;
        (fleet.totals.decode_committed_tokens - credit_tokens) / fleet.totals.decode_capacity_tokens
    }

    /// Compares the least loaded workers, those that hold the most, and random ones or, in a
    /// nearly full pool, those that the sequence fits most tightly.
    pub fn select_worker(
        &mut self,
        context: &PlanContext,
        config: &PolicyConfig,
        work: &DecodeWork,
        rng: &mut PlannerRng,
    ) -> Option<DecodeChoice> {
        let fleet = context.fleet;
        let least_loaded = &fleet[context.iter_least_loaded(Role::Decode).next()?].decode;
        self.longest_prompt_tokens =
            (self.longest_prompt_tokens * LONGEST_PROMPT_RETENTION).max(work.final_tokens);
        let kept_tokens = (self.longest_prompt_tokens * PACKING_PROMPT_COUNT)
            .min(least_loaded.memory_tokens * PACKING_FREE_SHARE);
        let is_nearly_full = least_loaded.get_free_tokens() + self.credit_tokens < kept_tokens;
        if is_nearly_full && let Some(worker) = fleet.decode_ranking.sample_worker(rng) {
            let credit_tokens = forecast_credit_tokens(
                context,
                config,
                &fleet[worker].decode,
                work.latest_start_time,
            );
            self.credit_tokens += (credit_tokens - self.credit_tokens) * CREDIT_SMOOTHING;
        }

        let is_packing = is_nearly_full && config.decode_packing == DecodePacking::BestFit;
        let mut candidates = SmallVec::<[_; 16]>::from_slice(work.holders);
        candidates.extend(
            context
                .iter_least_loaded(Role::Decode)
                .take(LEAST_LOADED_CANDIDATES),
        );
        if is_packing {
            let needed_tokens = count_needed_tokens(least_loaded, work);
            for free_tokens in [needed_tokens - self.credit_tokens, needed_tokens] {
                let fits = fleet
                    .iter_decode_fits(free_tokens)
                    .filter(|&worker| context.is_candidate(worker, Role::Decode));
                candidates.extend(fits.take(BEST_FIT_CANDIDATES));
            }
        } else {
            // Workers that have just joined stay the least loaded for seconds, far beyond the
            // rate at which their links can take handoffs.
            candidates.extend(context.iter_sampled(Role::Decode));
        }
        candidates
            .into_iter()
            .filter(|&worker| {
                fleet[worker].decode.memory_tokens > f64::from(context.request.prompt_tokens)
            })
            .map(|worker| evaluate_worker(context, config, work, worker, is_packing))
            .min_by(|first, second| {
                second
                    .has_room
                    .cmp(&first.has_room)
                    .then(first.cost.total_cmp(&second.cost))
            })
    }
}
