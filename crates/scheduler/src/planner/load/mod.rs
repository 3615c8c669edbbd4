//! The load view: what every worker is doing now, estimated from reports and bookings.
//!
//! Times are seconds on the scheduler's clock.

mod calendar;
mod decode;
mod deployment;
mod first_step;
mod flex;
mod memory_forecast;
mod output_lengths;
mod pins;
mod prefill;
mod ranking;
mod speed;

use std::ops::{Index, IndexMut};

use kvfleet_model::HardwareProfile;
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, NodeId, PlanRequest, Role, Tier, WorkerProfile, WorkerReport,
};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

pub use calendar::{Calendar, Transfer};
pub use decode::{AnswerLength, BookedSequence, DecodeLoad, SAFE_DEVIATIONS, Sharing};
pub use deployment::{DeploymentLoad, FleetView};
pub use flex::{FlexBooking, FlexView};
pub use memory_forecast::TAIL_PROBABILITY;
pub use output_lengths::{HORIZON_STEPS, OutputLengths, get_certain_tokens};
pub use pins::PinnedBlocks;
pub use prefill::{PrefillJob, PrefillQueue};

use speed::PrefillSpeed;

use crate::index::Holding;
use crate::prefetch::{prefetch_element, prefetch_value};
use crate::table::{ShardedTable, hash_identifier};
use crate::workers::WorkerState;
use crate::{DeploymentIndex, WorkerIndex};

/// A booking ends if a report written this long after it does not list its attempt.
const UNCLAIMED_TIMEOUT_SECONDS: f64 = 0.5;
/// A backlog of over this many first-token targets that neither a report nor a booking explains is
/// that of cancelled attempts.
const UNREPORTED_BACKLOG_TARGETS: f64 = 4.0;
/// Recent samples replace an estimate only if they differ from it by this many standard deviations.
const CHANGE_DEVIATIONS: f64 = 4.0;
/// A transfer needs both of its ends at once, so the links of a busy fleet deliver only this share
/// of their measured rates (journal/link-scheduling.md).
pub const PLANNED_LINK_SHARE: f64 = 0.94;
/// The resolution of the prefill ranking. Workers whose queues are closer are in random order.
const PREFILL_KEY_SECONDS: f64 = 0.004;
/// The resolution of the decode ranking. Workers whose free memory is closer are in random order.
const DECODE_KEY_TOKENS: f64 = 1024.0;

/// The latency targets. The planner's time constants are multiples of the first.
#[derive(Clone, Copy, Debug)]
pub struct Targets {
    pub first_token_seconds: f64,
    pub token_interval_seconds: f64,
}

/// Sums over the workers of a deployment that can take attempts.
#[derive(Clone, Copy, Debug, Default)]
pub struct FleetTotals {
    /// At the start of a prompt.
    pub prefill_tokens_per_second: f64,
    /// The sum of that rate times the share of a token's time that each context token adds.
    pub weighted_prefill_growth: f64,
    pub decode_capacity_tokens: f64,
    pub decode_committed_tokens: f64,
    /// The sum of the workers' `available_tokens`.
    pub decode_available_tokens: f64,
    /// The same, over the workers that are not overcommitted.
    pub decode_headroom_tokens: f64,
    /// The part of that which the deadlines of admitted answers leave to further sequences.
    pub decode_credit_tokens: f64,
    /// The sum of the workers' `step_headroom_tokens`.
    pub decode_step_headroom_tokens: f64,
    /// Context tokens times steps per second, with every worker full.
    pub decode_token_steps_per_second: f64,
}

impl FleetTotals {
    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.prefill_tokens_per_second += factor * other.prefill_tokens_per_second;
        self.weighted_prefill_growth += factor * other.weighted_prefill_growth;
        self.decode_capacity_tokens += factor * other.decode_capacity_tokens;
        self.decode_committed_tokens += factor * other.decode_committed_tokens;
        self.decode_available_tokens += factor * other.decode_available_tokens;
        self.decode_headroom_tokens += factor * other.decode_headroom_tokens;
        self.decode_credit_tokens += factor * other.decode_credit_tokens;
        self.decode_step_headroom_tokens += factor * other.decode_step_headroom_tokens;
        self.decode_token_steps_per_second += factor * other.decode_token_steps_per_second;
    }
}

/// The counters from which speeds are measured.
#[derive(Clone, Copy, Debug, Default)]
struct WorkCounters {
    busy_seconds: f64,
    prefill_charged_tokens: u64,
    prefill_context_token_products: u64,
    decode_steps: u64,
    decode_context_token_steps: u64,
}

#[derive(Clone, Debug)]
pub struct WorkerView {
    /// A copy of its entry in the worker table, as of the task that is being executed.
    pub state: WorkerState,
    /// Distinguishes the workers and report streams that have had one index. It is 0 in a vacant view.
    pub generation: u32,
    pub egress: Calendar,
    pub ssd: Calendar,
    pub ingress: Calendar,
    /// The end of its reported backlog from other domains. A shared link gives a reader no more than its
    /// part, whatever that link's calendar has booked. The backlog delays no fetch within the domain.
    pub path_free_time: f64,
    /// The link time of one block of its deployment at the rate of its profile, or 0 if that has none.
    pub nominal_link_seconds: f64,
    pub pins: PinnedBlocks,
    pub prefill: PrefillQueue,
    pub decode: DecodeLoad,
    pub flex: FlexView,
    /// The decode memory that a new sequence can have.
    pub available_tokens: f64,
    /// The context that the token interval target leaves to new sequences, even if they need no memory.
    pub step_headroom_tokens: f64,
    /// This worker's part of the fleet's totals.
    totals: FleetTotals,
    counters: WorkCounters,
}

impl WorkerView {
    /// Returns whether the worker has room for `request` when it holds nothing else.
    pub fn can_hold_request(&self, request: &PlanRequest) -> bool {
        let (max_tokens, prompt_tokens) = (self.state.max_context_tokens, request.prompt_tokens);
        let final_tokens = prompt_tokens.saturating_add(get_certain_tokens(request.limits));
        // An answer takes decode memory, but no DRAM.
        let can_hold_answer = || {
            self.state.role != Role::Decode || f64::from(final_tokens) <= self.decode.memory_tokens
        };
        max_tokens == 0
            || final_tokens <= max_tokens
            || prompt_tokens <= max_tokens && can_hold_answer()
    }

    /// Returns the time from the start of a job of `tokens` until the engine returns its first blocks.
    pub fn predict_first_block_seconds(&self, tokens: f64) -> f64 {
        let step_tokens = tokens.min(self.decode.engine.prefill_step_tokens.into());
        (self.prefill.speed).predict_seconds(step_tokens, step_tokens)
    }

    /// Returns when a prefill job that arrives at `time` can start ahead of the `running` one.
    pub fn predict_preemption_time(&self, time: f64, running: Option<&PrefillJob>) -> f64 {
        let step_tokens = f64::from(self.decode.engine.prefill_step_tokens);
        let Some(job) = running.filter(|_| step_tokens > 0.0) else {
            return time;
        };
        let wait_seconds = (self.prefill.speed).predict_seconds(step_tokens / 2.0, job.end_tokens);
        job.finish_time.min(time + wait_seconds)
    }
}

/// The workers of all deployments. Any of them can be the source of any block.
pub struct Fleet {
    /// Whether the decode ranking is by forecast memory. The baselines use committed memory.
    is_ranked_by_forecast: bool,
    workers: Vec<WorkerView>,
    indices: ShardedTable<WorkerIndex, 1>,
    next_generation: u32,
    rng: Xoshiro256PlusPlus,
    /// Keyed by [`DeploymentIndex`].
    pub deployments: Vec<DeploymentLoad>,
}

impl Index<WorkerIndex> for Fleet {
    type Output = WorkerView;

    fn index(&self, worker: WorkerIndex) -> &WorkerView {
        &self.workers[worker as usize]
    }
}

/// For changes to the calendars and pins, which do not affect the rankings.
impl IndexMut<WorkerIndex> for Fleet {
    fn index_mut(&mut self, worker: WorkerIndex) -> &mut WorkerView {
        &mut self.workers[worker as usize]
    }
}

impl Fleet {
    pub fn new(is_ranked_by_forecast: bool, seed: u64) -> Self {
        Self {
            is_ranked_by_forecast,
            workers: Vec::new(),
            indices: ShardedTable::default(),
            next_generation: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            deployments: Vec::new(),
        }
    }

    pub fn get_view(&self, deployment: DeploymentIndex) -> FleetView<'_> {
        FleetView::new(self, &self.deployments[deployment as usize])
    }

    /// The workers' averages keep their windows until the workers restart.
    pub fn set_targets(&mut self, deployment: DeploymentIndex, targets: Targets) {
        self.deployments[deployment as usize].targets = targets;
        (self.workers.iter_mut())
            .filter(|view| view.state.deployment == deployment)
            .for_each(|view| view.decode.targets = targets);
    }

    pub fn get_worker(&self, worker: WorkerIndex) -> Option<&WorkerView> {
        (self.workers.get(worker as usize)).filter(|view| view.generation > 0)
    }

    /// Returns the bytes per second that the link of `worker` has by its profile.
    pub fn get_nominal_link_rate(&self, worker: WorkerIndex) -> f64 {
        match self[worker].nominal_link_seconds {
            0.0 => get_default_link_rate(),
            seconds => self.get_view(self[worker].state.deployment).block_bytes as f64 / seconds,
        }
    }

    pub fn find_index(&self, id: NodeId) -> Option<WorkerIndex> {
        let is_match = |&worker: &WorkerIndex| self[worker].state.id == id;
        self.indices.find(hash_identifier(id), is_match).copied()
    }

    pub fn prefetch_worker(&self, worker: WorkerIndex) {
        prefetch_element(&self.workers, worker as usize);
    }

    /// Starts loading the parts of the view that the evaluation of a candidate reads in its role.
    pub fn prefetch_candidate(&self, worker: WorkerIndex) {
        let view = &self[worker];
        prefetch_value(&view.ingress);
        prefetch_value(&view.pins);
        prefetch_value(&view.path_free_time);
        if view.state.role == Role::Prefill {
            prefetch_value(&view.egress);
            prefetch_value(&view.prefill);
            prefetch_value(&view.decode.engine);
        } else {
            prefetch_value(&view.decode);
            prefetch_value(&view.available_tokens);
        }
    }

    /// Starts loading what a decision reads of a source.
    pub fn prefetch_source(&self, holding: &Holding) {
        if let Some(view) = self.workers.get(holding.worker as usize) {
            prefetch_value(&view.state);
            prefetch_value(&view.egress);
            if holding.tier == Tier::Ssd {
                prefetch_value(&view.ssd);
            }
        }
    }

    /// Starts loading the arrays of what [`Self::prefetch_source`] has loaded.
    pub fn prefetch_source_arrays(&self, holding: &Holding) {
        if let Some(view) = self.workers.get(holding.worker as usize) {
            view.egress.prefetch_arrays();
            if holding.tier == Tier::Ssd {
                view.ssd.prefetch_arrays();
            }
        }
    }

    /// Returns the least loaded worker of each role in the domain of `holder`.
    pub fn iter_neighbors(&self, holder: WorkerIndex) -> impl Iterator<Item = WorkerIndex> {
        self.get_worker(holder).into_iter().flat_map(|view| {
            let load = &self.deployments[view.state.deployment as usize];
            [&load.prefill_ranking, &load.decode_ranking]
                .into_iter()
                .filter_map(|ranking| ranking.iter_area(view.state.location.domain).next())
        })
    }

    /// Starts loading the arrays that the first estimate of a candidate reads.
    pub fn prefetch_candidate_arrays(&self, worker: WorkerIndex) {
        let view = &self[worker];
        view.ingress.prefetch_intervals();
        view.pins.prefetch_first_booking();
        if view.state.role == Role::Prefill {
            view.egress.prefetch_intervals();
            view.prefill.prefetch_jobs();
        }
    }

    /// Starts loading the arrays that `report` changes.
    pub fn prefetch_report_arrays(&self, worker: WorkerIndex, report: &WorkerReport) {
        let Some(view) = self.get_worker(worker) else {
            return;
        };
        for calendar in [&view.ingress, &view.egress, &view.ssd] {
            if !calendar.is_empty() {
                calendar.prefetch_arrays();
            }
        }
        let load = &self.deployments[view.state.deployment as usize];
        if view.state.role == Role::Prefill {
            view.prefill.prefetch_arrays();
            (load.prefill_ranking).prefetch_worker(worker, view.state.location);
        } else {
            view.decode.prefetch_arrays();
            (load.decode_ranking).prefetch_worker(worker, view.state.location);
            if (report.updates.iter()).any(|update| matches!(update, AttemptUpdate::Ended { .. })) {
                view.decode.prefetch_prefix_entries();
            }
        }
    }

    /// Starts loading what a booking on `worker` changes, beyond what its evaluation has read.
    pub fn prefetch_participant(&self, worker: WorkerIndex) {
        let view = &self[worker];
        self.indices.prefetch(hash_identifier(view.state.id));
        let load = &self.deployments[view.state.deployment as usize];
        (load.get_ranking(view.state.role)).prefetch_worker(worker, view.state.location);
        view.ingress.prefetch_arrays();
        match view.state.role {
            Role::Prefill => {
                view.egress.prefetch_arrays();
                view.prefill.prefetch_arrays();
            }
            _ => {
                view.decode.prefetch_arrays();
                view.decode.prefetch_prefix_entries();
            }
        }
    }

    /// `worker` must be vacant.
    pub fn add_worker(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        state: WorkerState,
        profile: &WorkerProfile,
    ) {
        let load = &self.deployments[state.deployment as usize];
        let window_seconds = load.targets.first_token_seconds;
        let create_calendar = |rate: Option<f64>, unlimited_rate| {
            Calendar::new(1.0 / rate.unwrap_or(unlimited_rate), window_seconds / 2.0)
        };
        let link = create_calendar(profile.link_bytes_per_second, get_default_link_rate());
        let ssd = create_calendar(
            profile.ssd_read_bytes_per_second,
            HardwareProfile::default().ssd_read_rate.as_u64() as f64,
        );
        let speed = PrefillSpeed::new(
            profile.prefill_tokens_per_second,
            profile.prefill_context_tokens,
            window_seconds,
        );
        self.next_generation += 1;
        let view = WorkerView {
            state,
            generation: self.next_generation,
            counters: WorkCounters::default(),
            totals: FleetTotals::default(),
            prefill: PrefillQueue::new(speed),
            decode: DecodeLoad::new(now, profile, load.block_tokens, load.targets),
            flex: FlexView::default(),
            egress: link.clone(),
            ingress: link,
            path_free_time: 0.0,
            pins: PinnedBlocks::new(profile.dram_bytes / load.block_bytes),
            nominal_link_seconds: (profile.link_bytes_per_second)
                .map_or(0.0, |rate| load.block_bytes as f64 / rate),
            available_tokens: 0.0,
            step_headroom_tokens: 0.0,
            ssd,
        };
        while self.workers.len() <= worker as usize {
            self.workers.push(WorkerView {
                generation: 0,
                ..view.clone()
            });
        }
        self[worker] = view;
        let load = &mut self.deployments[state.deployment as usize];
        load.prefill_ranking.set_location(worker, state.location);
        load.decode_ranking.set_location(worker, state.location);
        self.indices.insert(hash_identifier(state.id), worker);
    }

    pub fn remove_worker(&mut self, worker: WorkerIndex) {
        if let Some(id) = self.get_worker(worker).map(|view| view.state.id) {
            (self.indices).remove(hash_identifier(id), |&other| other == worker);
            self.update_worker(0.0, worker, |view, _| view.generation = 0);
        }
    }

    /// A worker whose role has changed has no attempt left in the old one.
    pub fn apply_state(&mut self, now: f64, worker: WorkerIndex, state: WorkerState) {
        if (self.get_worker(worker)).is_some_and(|view| view.state.role != state.role) {
            self.update_worker(now, worker, |view, _| view.state.is_switching = true);
        }
        self.update_worker(now, worker, |view, _| view.state = state);
    }

    pub fn reconcile_report(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        report_time: f64,
        report: &WorkerReport,
        is_booked: impl Fn(AttemptId) -> bool,
    ) {
        let Some(view) = self.get_worker(worker) else {
            return;
        };
        let deployment = self.get_view(view.state.deployment);
        let target = deployment.targets.first_token_seconds;
        let tolerance_seconds = target * UNREPORTED_BACKLOG_TARGETS;
        let decode_worker_count = deployment.count_workers(Role::Decode);
        self.update_worker(now, worker, |view, lengths| {
            let load = &report.load;
            view.flex.reconcile_report(report_time, report);
            let counters = WorkCounters {
                busy_seconds: report.counters.busy_time.as_secs_f64(),
                prefill_charged_tokens: report.counters.prefill_charged_tokens,
                prefill_context_token_products: report.counters.prefill_context_token_products,
                decode_steps: report.counters.decode_steps,
                decode_context_token_steps: report.counters.decode_context_token_steps,
            };
            // The first report's totals measure the speed since the worker started.
            let previous = std::mem::replace(&mut view.counters, counters);
            let busy_seconds = (counters.busy_seconds - previous.busy_seconds).max(0.0);
            if load.is_engine_probed && busy_seconds == 0.0 {
                let slowdown = match view.state.role {
                    Role::Prefill => &mut view.prefill.speed.slowdown,
                    _ => &mut view.decode.slowdown,
                };
                slowdown.record_probe(load.engine_slowdown.into());
            }
            if let Some(rates) = load.rates {
                for (calendar, rate, share) in [
                    (&mut view.ingress, rates.ingress, PLANNED_LINK_SHARE),
                    (&mut view.egress, rates.egress, PLANNED_LINK_SHARE),
                    (&mut view.ssd, rates.ssd_read, 1.0),
                ] {
                    calendar.seconds_per_byte = 1.0 / (share * rate as f64).max(1.0);
                }
            }
            view.path_free_time = report_time + load.path_backlog.as_secs_f64();
            for (calendar, backlog_bytes) in [
                (&mut view.ingress, load.ingress_backlog_bytes),
                (&mut view.egress, load.egress_backlog_bytes),
                (&mut view.ssd, load.ssd_read_backlog_bytes),
            ] {
                calendar.reconcile_backlog(
                    now,
                    report_time,
                    backlog_bytes as f64,
                    tolerance_seconds,
                    &is_booked,
                );
            }
            if view.state.role == Role::Prefill {
                let tokens = counters
                    .prefill_charged_tokens
                    .saturating_sub(previous.prefill_charged_tokens);
                let products = (counters.prefill_context_token_products)
                    .wrapping_sub(previous.prefill_context_token_products);
                view.prefill
                    .speed
                    .record_work(busy_seconds, tokens, products);
                view.prefill.reconcile_report(report_time, report);
            } else if view.state.role == Role::Decode {
                view.decode.record_work(
                    busy_seconds,
                    counters.decode_steps.saturating_sub(previous.decode_steps),
                    counters
                        .decode_context_token_steps
                        .saturating_sub(previous.decode_context_token_steps),
                );
                view.decode
                    .reconcile_report(report_time, report, lengths, decode_worker_count);
            }
        });
    }

    /// Applies `change` to a known worker, then updates the rankings and the totals.
    pub fn update_worker(
        &mut self,
        now: f64,
        worker: WorkerIndex,
        change: impl FnOnce(&mut WorkerView, &mut OutputLengths),
    ) {
        let view = self.workers.get_mut(worker as usize);
        let Some(view) = view.filter(|view| view.generation > 0) else {
            return;
        };
        let load = &mut self.deployments[view.state.deployment as usize];
        change(view, &mut load.output_lengths);
        load.totals.add_scaled(&view.totals, -1.0);
        view.totals = FleetTotals::default();
        if view.generation == 0 || !view.state.can_take_attempts() {
            load.prefill_ranking.remove_worker(worker);
            load.decode_ranking.remove_worker(worker);
        } else if view.state.role == Role::Prefill {
            view.totals.prefill_tokens_per_second =
                1.0 / view.prefill.speed.get_seconds_per_token(0.0);
            view.totals.weighted_prefill_growth =
                view.totals.prefill_tokens_per_second * view.prefill.speed.growth;
            let key = convert_to_prefill_key(view.prefill.get_free_time(now));
            let old_key = load.prefill_ranking.get_key(worker);
            // A worker that stays idle keeps its position, so the longest idle is first.
            if old_key.is_none_or(|old_key| old_key.max(key) > convert_to_prefill_key(now)) {
                let rate = view.totals.prefill_tokens_per_second;
                (load.prefill_ranking).set_key(worker, key, rate, &mut self.rng);
            }
        } else if view.state.role == Role::Decode {
            let capacity_tokens = view.decode.get_capacity_tokens();
            view.totals.decode_capacity_tokens = capacity_tokens;
            view.totals.decode_committed_tokens = view.decode.get_committed_tokens();
            view.totals.decode_token_steps_per_second =
                view.decode.get_full_batch_tokens() / view.decode.predict_full_step_seconds();
            let [available_tokens, step_tokens] = match self.is_ranked_by_forecast {
                true => view.decode.predict_available_tokens(now),
                false => [view.decode.get_free_tokens(); 2],
            };
            (view.available_tokens, view.step_headroom_tokens) =
                (available_tokens, step_tokens.max(0.0));
            view.totals.decode_step_headroom_tokens = view.step_headroom_tokens;
            view.totals.decode_available_tokens = view.available_tokens;
            view.totals.decode_headroom_tokens = view.available_tokens.max(0.0);
            view.totals.decode_credit_tokens = (view.available_tokens)
                .min(view.decode.limit_headroom_by_deadlines(step_tokens))
                .max(0.0);
            let key = convert_to_decode_key(view.available_tokens);
            load.decode_ranking.set_key(worker, key, 0.0, &mut self.rng);
        }
        load.totals.add_scaled(&view.totals, 1.0);
    }
}

/// A worker without rate limiters has the default profile's rates until it reports measured ones.
fn get_default_link_rate() -> f64 {
    HardwareProfile::default().link_rate.as_u64() as f64
}

fn convert_to_prefill_key(free_time: f64) -> i64 {
    (free_time * (1.0 / PREFILL_KEY_SECONDS)) as i64
}

fn convert_to_decode_key(free_tokens: f64) -> i64 {
    (-free_tokens * (1.0 / DECODE_KEY_TOKENS)) as i64
}
