//! A decode worker's memory and step time: reported sequences and the bookings made since.

mod deadlines;
mod remaining;
mod sharing;

use kvfleet_model::{GROWTH_MEMORY_DIVISOR, PrefixSet};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, Chain, EngineCapabilities, OutputLimits, TenantId, WorkerProfile,
    WorkerReport,
};
use rustc_hash::FxHashMap;

pub use self::deadlines::AnswerLength;
pub use self::sharing::Sharing;
use super::first_step::{Contention, FirstStepCost};
use super::memory_forecast::{MemoryForecast, SequenceShape, find_free_slot_step};
use super::output_lengths::{HORIZON_STEPS, OutputLengths, POINT_COUNT, get_certain_tokens};
use super::speed::Slowdown;
use super::{Targets, UNCLAIMED_TIMEOUT_SECONDS};
use crate::prefetch::{prefetch_value, prefetch_vector};

/// The share of the token interval target that a predicted step may take. The rest covers jitter.
const STEP_TARGET_SHARE: f64 = 0.96;
/// A promise of memory holds for an occupancy this many standard deviations above the forecast.
pub const SAFE_DEVIATIONS: f64 = 1.8;
/// A sequence is overdue if it has not started this share of the first-token target after its booked time.
const OVERDUE_TARGET_SHARE: f64 = 0.25;
/// The number of steps between visits of all running sequences, to record their tokens.
const RECORDING_STEPS: u64 = 32;
/// A forecast is rebuilt after this time for each of its sequences, which bounds the CPU time.
const REBUILD_SECONDS_PER_SEQUENCE: f64 = 1e-3;
/// The same bound for a large fleet: the time for each of its decode workers. An older forecast
/// stays valid, with a wider spread.
const REBUILD_SECONDS_PER_WORKER: f64 = 1e-4;

/// A sequence that a plan puts on a worker.
#[derive(Clone, Copy, Debug)]
pub struct BookedSequence {
    pub tenant: TenantId,
    pub prompt_tokens: u32,
    pub limits: OutputLimits,
    pub start_time: f64,
    /// Infinite if only a report has shown the sequence.
    pub deadline_time: f64,
    /// The output for which `deadline_time` must leave time.
    pub required_tokens: u32,
}

#[derive(Clone, Copy, Debug)]
struct Sequence {
    booking: BookedSequence,
    /// The prompt and the predicted output.
    final_tokens: u32,
    start_step: Option<u64>,
    /// What its booking predicted, if this scheduler made one.
    contention: Option<Contention>,
    /// The output tokens that the distribution of lengths has counted.
    recorded_tokens: u32,
    /// Its gateway has cancelled it before its start, and no report has shown its end yet.
    is_cancelled: bool,
    /// It is a member of [`DecodeLoad::prefixes`].
    has_chain: bool,
}

#[derive(Clone, Debug)]
pub struct DecodeLoad {
    pub memory_tokens: f64,
    pub engine: EngineCapabilities,
    step_base_seconds: f64,
    step_seconds_per_token: f64,
    pub(super) targets: Targets,
    pub(super) slowdown: Slowdown,
    first_step: Option<Box<FirstStepCost>>,
    sequences: FxHashMap<AttemptId, Sequence>,
    /// The sum of `final_tokens` over `sequences`.
    final_tokens: u64,
    /// The sequences that no report has listed yet, with the time of their booking.
    unreported_sequences: Vec<(Sequence, AttemptId, f64)>,
    /// The sum of `final_tokens` over `unreported_sequences`.
    pub unreported_tokens: u64,
    running_tokens: u64,
    reserved_tokens: u64,
    reported_steps: u64,
    /// The step at which the running sequences' tokens were last recorded.
    recorded_steps: u64,
    report_time: f64,
    /// The prompts of the sequences that a plan has shown.
    prefixes: PrefixSet<AttemptId>,
    /// The reported shared tokens beyond those of `prefixes`.
    unexplained_shared_tokens: u64,
    /// Of the attended tokens.
    forecast: Box<MemoryForecast>,
    /// `None` while it equals `forecast`.
    resident_forecast: Option<Box<MemoryForecast>>,
    /// The time of the forecast's step 0.
    forecast_time: f64,
    /// The forecast's step time, which is that of a full batch.
    forecast_step_seconds: f64,
    /// Whether a sequence outlasts the forecast's horizon, as of the forecast.
    pub has_long_running_sequence: bool,
    /// The most context with which every sequence meets its deadline, as of the forecast.
    deadline_limit_tokens: f64,
}

impl Sequence {
    fn new(booking: BookedSequence, lengths: &OutputLengths) -> Self {
        let output_tokens = lengths.predict_mean_tokens(booking.limits) as u32;
        Self {
            booking,
            final_tokens: booking.prompt_tokens.saturating_add(output_tokens),
            start_step: None,
            contention: None,
            recorded_tokens: 0,
            is_cancelled: false,
            has_chain: false,
        }
    }

    /// Returns whether the sequence has outlasted the forecast's horizon, or is certain to.
    fn exceeds_horizon(&self, step_count: u64) -> bool {
        let output_tokens = self.count_output_tokens(step_count).unwrap_or(0);
        f64::from(output_tokens.max(get_certain_tokens(self.booking.limits))) > HORIZON_STEPS
    }

    /// Returns `None` unless the sequence runs.
    fn count_output_tokens(&self, step_count: u64) -> Option<u32> {
        Some(step_count.saturating_sub(self.start_step?) as u32)
    }
}

impl DecodeLoad {
    pub fn new(now: f64, profile: &WorkerProfile, block_tokens: u32, targets: Targets) -> Self {
        let mut load = Self {
            memory_tokens: profile.decode_memory_tokens as f64,
            engine: profile.engine,
            step_base_seconds: profile.decode_step_base.as_secs_f64(),
            step_seconds_per_token: profile.decode_step_seconds_per_token,
            targets,
            slowdown: Slowdown::new(targets.first_token_seconds),
            first_step: FirstStepCost::new(profile, block_tokens, targets.first_token_seconds)
                .map(Box::new),
            sequences: FxHashMap::default(),
            final_tokens: 0,
            unreported_sequences: Vec::new(),
            unreported_tokens: 0,
            running_tokens: 0,
            reserved_tokens: 0,
            reported_steps: 0,
            recorded_steps: 0,
            report_time: now,
            prefixes: PrefixSet::new(block_tokens, profile.engine.shares_prefixes),
            unexplained_shared_tokens: 0,
            forecast: MemoryForecast::new(0.0).into(),
            resident_forecast: None,
            forecast_time: now,
            forecast_step_seconds: 0.0,
            has_long_running_sequence: false,
            deadline_limit_tokens: f64::INFINITY,
        };
        load.forecast_step_seconds = load.predict_full_step_seconds();
        load
    }

    pub fn prefetch_arrays(&self) {
        prefetch_vector(&self.unreported_sequences);
        prefetch_value(&*self.forecast);
        if let Some(forecast) = &self.resident_forecast {
            prefetch_value(&**forecast);
        }
    }

    /// Starts loading what the prediction of a start within the next seconds reads.
    pub fn prefetch_first_points(&self) {
        self.forecast.prefetch_first_points();
        if let Some(forecast) = &self.resident_forecast {
            forecast.prefetch_first_points();
        }
    }

    /// Starts loading what the start or the end of a sequence changes.
    pub fn prefetch_prefix_entries(&self) {
        prefetch_value(self.prefixes.get_arrays().0);
        prefetch_value(self.prefixes.get_arrays().1);
    }

    pub fn get_sequence_count(&self) -> usize {
        self.sequences.len() + self.unreported_sequences.len()
    }

    /// Returns the final context of the largest running or booked sequence.
    pub fn find_max_sequence_tokens(&self) -> u32 {
        let unreported = self.unreported_sequences.iter().map(|entry| &entry.0);
        let sequences = self.sequences.values().chain(unreported);
        sequences
            .map(|sequence| sequence.final_tokens)
            .max()
            .unwrap_or(0)
    }

    /// Returns the context that a step attends to, or will if no sequence ends early.
    pub fn get_attended_tokens(&self) -> f64 {
        let reported_tokens = self.running_tokens.saturating_add(self.reserved_tokens);
        reported_tokens.max(self.final_tokens) as f64 + self.unreported_tokens as f64
    }

    /// Returns the part of `get_capacity_tokens` that those tokens leave to no unshared prompt.
    pub fn get_committed_tokens(&self) -> f64 {
        self.get_attended_tokens() - (self.get_full_batch_tokens() - self.get_capacity_tokens())
    }

    /// Returns the most context with which a step meets the token interval target.
    pub fn get_step_limit_tokens(&self) -> f64 {
        let target_seconds = self.targets.token_interval_seconds * STEP_TARGET_SHARE;
        let spare_seconds = target_seconds / self.slowdown.get_factor() - self.step_base_seconds;
        // The floor keeps a worker that cannot meet the target at all in use, and measured. The other
        // bound keeps the fleet's totals finite if the context takes no time.
        (spare_seconds / self.step_seconds_per_token)
            .min(self.memory_tokens.max(u32::MAX.into()))
            .max(self.memory_tokens / 16.0)
    }

    /// Returns the most unshared context that fits the memory and meets the token interval target.
    pub fn get_capacity_tokens(&self) -> f64 {
        self.get_step_limit_tokens().min(self.memory_tokens)
    }

    /// Returns the context of the batch if unshared sequences filled it.
    pub fn get_full_batch_tokens(&self) -> f64 {
        (self.get_step_limit_tokens()).min(self.memory_tokens + self.get_shared_tokens())
    }

    /// Returns the capacity that is not committed.
    pub fn get_free_tokens(&self) -> f64 {
        self.get_capacity_tokens() - self.get_committed_tokens()
    }

    /// Returns the longest prompt that can start within half of the first-token target, and then
    /// run for any time: if it shares no block, and if it shares all.
    pub fn predict_available_tokens(&self, now: f64) -> [f64; 2] {
        let step = self.convert_to_step(now + self.targets.first_token_seconds / 2.0);
        let predict_peak_tokens = |forecast: &MemoryForecast| {
            f64::from(forecast.predict_peak_tokens(step, SAFE_DEVIATIONS as f32))
        };
        let attended_tokens = predict_peak_tokens(&self.forecast);
        let resident_tokens =
            (self.resident_forecast.as_deref()).map_or(attended_tokens, predict_peak_tokens);
        // A batch that is short of slots counts as that short of memory.
        let slot_share = (self.engine.max_sequences).map_or(0.0, |count| {
            self.get_sequence_count() as f64 / f64::from(count.max(1))
        });
        let subtract_used = |limit_tokens: f64, used_tokens: f64| {
            limit_tokens - used_tokens.max(slot_share * limit_tokens)
        };
        let step_tokens = subtract_used(self.get_step_limit_tokens(), attended_tokens);
        let memory_tokens = subtract_used(self.get_startable_tokens(), resident_tokens);
        [memory_tokens.min(step_tokens), step_tokens]
    }

    /// Returns the first time from `time` at which the batch has a slot for one more sequence.
    pub fn predict_slot_time(&self, time: f64, lengths: &OutputLengths, deviations: f64) -> f64 {
        let Some(max_sequences) = (self.engine.max_sequences)
            .filter(|&count| self.get_sequence_count() >= count as usize)
        else {
            return time;
        };
        let first_step = self.convert_to_step(time);
        let step = find_free_slot_step(
            self.iter_sequences()
                .map(|sequence| self.get_shape(sequence)),
            lengths,
            max_sequences,
            first_step,
            deviations as f32,
        );
        time + f64::from(step - first_step) * self.forecast_step_seconds
    }

    /// Returns the expected context of the batch at `time`.
    pub fn predict_batch_tokens(&self, time: f64) -> f64 {
        f64::from(
            self.forecast
                .predict_tokens(self.convert_to_step(time), 0.0),
        )
    }

    /// Returns when `sequence`, of which `shared_tokens` are resident, has memory for `run_steps`, if the
    /// very long answers of `preempted_tenant` are aborted.
    pub fn predict_start_time(
        &self,
        sequence: &BookedSequence,
        shared_tokens: f64,
        run_steps: f64,
        preempted_tenant: Option<TenantId>,
        lengths: &OutputLengths,
    ) -> f64 {
        let reduced_forecast = preempted_tenant.map(|tenant| {
            self.build_resident_forecast(lengths, |sequence| {
                sequence.booking.tenant != tenant
                    || sequence.start_step.is_none()
                    || !sequence.exceeds_horizon(self.reported_steps)
            })
        });
        let forecast = (reduced_forecast.as_ref()).unwrap_or(self.get_resident_forecast());
        let capacity_tokens = self.get_startable_tokens() + shared_tokens;
        self.find_start_time(forecast, capacity_tokens, sequence, run_steps)
    }

    /// Returns when the batch meets the token interval target with `sequence`, for `run_steps`. Unlike memory,
    /// this limit does not make the worker wait.
    pub fn predict_step_limit_time(&self, sequence: &BookedSequence, run_steps: f64) -> f64 {
        self.find_start_time(
            &self.forecast,
            self.get_step_limit_tokens(),
            sequence,
            run_steps,
        )
    }

    fn find_start_time(
        &self,
        forecast: &MemoryForecast,
        capacity_tokens: f64,
        sequence: &BookedSequence,
        run_steps: f64,
    ) -> f64 {
        if self.get_sequence_count() == 0 {
            return sequence.start_time;
        }
        let shape = self.create_shape(sequence, None);
        let start_step = forecast.find_start_step(
            &shape,
            run_steps as f32,
            capacity_tokens as f32,
            SAFE_DEVIATIONS as f32,
        );
        sequence.start_time + f64::from(start_step - shape.start_step) * self.forecast_step_seconds
    }

    pub fn predict_step_seconds(&self, context_tokens: f64) -> f64 {
        let context_tokens = context_tokens.min(self.memory_tokens + self.get_shared_tokens());
        (self.step_base_seconds + self.step_seconds_per_token * context_tokens)
            * self.slowdown.get_factor()
    }

    /// Returns the time from a new sequence's `start_time` to its first token, with steps of `step_seconds`.
    pub fn predict_first_step_seconds(
        &self,
        prompt_tokens: u32,
        start_time: f64,
        step_seconds: f64,
    ) -> f64 {
        let contention = self.predict_contention(start_time);
        match &self.first_step {
            Some(cost) => cost.predict_seconds(contention, prompt_tokens, step_seconds),
            None => step_seconds * contention.count_steps(),
        }
    }

    fn predict_contention(&self, start_time: f64) -> Contention {
        match &self.first_step {
            _ if self.get_sequence_count() == 0 => Contention::Idle,
            Some(cost) if cost.has_start_near(start_time, self.predict_step_seconds(0.0)) => {
                Contention::Starting
            }
            Some(_) if self.running_tokens == 0 => Contention::Idle,
            _ => Contention::Running,
        }
    }

    pub fn predict_full_step_seconds(&self) -> f64 {
        // The floor keeps step counts finite for a profile whose steps take no time.
        (self.predict_step_seconds(self.get_full_batch_tokens())).max(1e-6)
    }

    /// Returns the number of steps between the last report and `time`.
    pub fn predict_step_count(&self, time: f64) -> f64 {
        (time - self.report_time).max(0.0) / self.predict_step_seconds(self.get_attended_tokens())
    }

    /// Returns when the reported step number `step` ended or will end.
    pub fn estimate_step_end_time(&self, step: u64) -> f64 {
        // The report was written in the middle of a step, on average.
        let step_count = step as f64 - self.reported_steps as f64 + 0.5;
        self.report_time + step_count * self.predict_step_seconds(self.running_tokens as f64)
    }

    /// Returns the context of each tenant: all that runs or is booked, and that of the running
    /// sequences that have outlasted the forecast's horizon or are certain to.
    pub fn sum_tokens_by_tenant(&self) -> FxHashMap<TenantId, (f64, f64)> {
        let mut sums = FxHashMap::<_, (f64, f64)>::default();
        for sequence in self.iter_sequences() {
            let booking = &sequence.booking;
            let output_tokens = sequence.count_output_tokens(self.reported_steps);
            let tokens = f64::from(booking.prompt_tokens) + f64::from(output_tokens.unwrap_or(0));
            let sum = sums.entry(booking.tenant).or_default();
            sum.0 += tokens;
            if output_tokens.is_some() && sequence.exceeds_horizon(self.reported_steps) {
                sum.1 += tokens;
            }
        }
        sums
    }

    pub fn is_reported(&self, attempt: AttemptId) -> bool {
        self.sequences.contains_key(&attempt)
    }

    /// Returns whether `attempt` is reported or booked.
    pub fn has_sequence(&self, attempt: AttemptId) -> bool {
        let mut unreported = self.unreported_sequences.iter();
        self.is_reported(attempt) || unreported.any(|entry| entry.1 == attempt)
    }

    pub fn book_sequence(
        &mut self,
        now: f64,
        attempt: AttemptId,
        booking: BookedSequence,
        chain: &Chain,
        lengths: &OutputLengths,
    ) {
        self.cancel_sequence(attempt, lengths);
        let mut sequence = Sequence::new(booking, lengths);
        sequence.contention = Some(self.predict_contention(booking.start_time));
        if let Some(cost) = &mut self.first_step {
            cost.book_start(booking.start_time);
        }
        self.unreported_tokens += u64::from(sequence.final_tokens);
        self.add_to_forecasts(&self.create_shape(&booking, None), chain, lengths, 1.0);
        // A reported sequence of the attempt has the same chain.
        if self.is_reported(attempt) {
            self.prefixes.remove(attempt);
        }
        sequence.has_chain = self.prefixes.insert(attempt, chain);
        if let Some(reported) = self.sequences.get_mut(&attempt) {
            reported.has_chain = sequence.has_chain;
        }
        self.unreported_sequences.push((sequence, attempt, now));
        self.lower_deadline_limit(&sequence);
    }

    /// Applies a shared plan to a sequence that a report has listed first.
    pub fn confirm_sequence(
        &mut self,
        attempt: AttemptId,
        booking: &BookedSequence,
        chain: &Chain,
        lengths: &OutputLengths,
    ) {
        self.set_cancelled(attempt, false, lengths);
        if let Some(sequence) = self.sequences.get_mut(&attempt) {
            sequence.booking.deadline_time = booking.deadline_time;
            sequence.booking.required_tokens = booking.required_tokens;
            sequence.has_chain = sequence.has_chain || self.prefixes.insert(attempt, chain);
            let sequence = *sequence;
            self.lower_deadline_limit(&sequence);
        }
    }

    /// A reported sequence stays until a report ends it, because the cancelled booking may have lost
    /// a hedge to another scheduler's plan for the same worker.
    fn set_cancelled(&mut self, attempt: AttemptId, is_cancelled: bool, lengths: &OutputLengths) {
        if let Some(sequence) = self.sequences.get_mut(&attempt)
            && sequence.start_step.is_none()
            && std::mem::replace(&mut sequence.is_cancelled, is_cancelled) != is_cancelled
        {
            let (booking, weight) = (sequence.booking, if is_cancelled { -1.0 } else { 1.0 });
            self.update_forecasts(attempt, &self.create_shape(&booking, None), lengths, weight);
        }
    }

    pub fn cancel_sequence(&mut self, attempt: AttemptId, lengths: &OutputLengths) {
        if let Some(sequence) = self.take_unreported(attempt) {
            let shape = self.create_shape(&sequence.booking, None);
            self.update_forecasts(attempt, &shape, lengths, -1.0);
            self.remove_unused_chain(attempt);
        } else {
            self.set_cancelled(attempt, true, lengths);
        }
    }

    pub fn record_work(&mut self, busy_seconds: f64, step_count: u64, context_token_steps: u64) {
        let nominal_seconds = step_count as f64 * self.step_base_seconds
            + context_token_steps as f64 * self.step_seconds_per_token;
        self.slowdown.record_work(busy_seconds, nominal_seconds);
    }

    pub fn reconcile_report(
        &mut self,
        report_time: f64,
        report: &WorkerReport,
        lengths: &mut OutputLengths,
        decode_worker_count: f64,
    ) {
        self.report_time = report_time;
        self.reported_steps = report.counters.decode_steps;
        self.running_tokens =
            (report.load.running_context_tokens).saturating_sub(report.load.flex.running_tokens);
        self.reserved_tokens = report.load.reserved_context_tokens;
        let mut has_unbooked_sequence = false;
        for update in &report.updates {
            has_unbooked_sequence |= self.apply_update(update, lengths);
        }
        if report.profile.is_some() {
            // A stream's first report replays only the sequences that have not ended. Counting their
            // earlier tokens without the ends of the others would predict far too long answers.
            for sequence in self.sequences.values_mut() {
                sequence.recorded_tokens = sequence
                    .count_output_tokens(self.reported_steps)
                    .unwrap_or(0);
            }
        }
        if self.reported_steps.abs_diff(self.recorded_steps) >= RECORDING_STEPS {
            self.record_running_tokens(lengths);
        }
        while let Some(&(_, attempt, _)) = (self.unreported_sequences.iter())
            .find(|entry| report_time - entry.2 >= UNCLAIMED_TIMEOUT_SECONDS)
        {
            self.take_unreported(attempt);
            self.remove_unused_chain(attempt);
        }
        self.unexplained_shared_tokens = (report.load.shared_context_tokens)
            .min(self.running_tokens.saturating_add(self.reserved_tokens))
            .saturating_sub(self.prefixes.get_shared_tokens());
        // No decision depends on the details of a batch that fills under half of the memory.
        let is_underutilized =
            self.get_free_tokens() > self.memory_tokens / 2.0 && report.updates.is_empty();
        let max_interval = self.targets.first_token_seconds / 4.0;
        let interval = match is_underutilized {
            true => max_interval,
            false => (self.get_sequence_count() as f64 * REBUILD_SECONDS_PER_SEQUENCE)
                .max(decode_worker_count * REBUILD_SECONDS_PER_WORKER)
                .min(max_interval),
        };
        if has_unbooked_sequence || (report_time - self.forecast_time).abs() >= interval {
            self.rebuild_forecast(lengths);
        }
    }

    /// Returns whether `update` adds a sequence that was not booked.
    fn apply_update(&mut self, update: &AttemptUpdate, lengths: &mut OutputLengths) -> bool {
        match *update {
            AttemptUpdate::Reserved {
                attempt,
                prompt_tokens,
                limits,
                tenant,
            } => {
                let booked = self.take_unreported(attempt);
                let booking = BookedSequence {
                    tenant,
                    prompt_tokens,
                    limits,
                    start_time: self.report_time,
                    deadline_time: f64::INFINITY,
                    required_tokens: get_certain_tokens(limits),
                };
                let sequence = booked.unwrap_or_else(|| Sequence::new(booking, lengths));
                if booked.is_none() {
                    self.prefixes.remove(attempt);
                }
                let replaced = self.sequences.insert(attempt, sequence);
                self.final_tokens += u64::from(sequence.final_tokens);
                self.final_tokens -= replaced.map_or(0, |old| u64::from(old.final_tokens));
                return booked.is_none();
            }
            AttemptUpdate::DecodeStarted { attempt, at_step } => {
                self.set_cancelled(attempt, false, lengths);
                if let Some(sequence) = self.sequences.get_mut(&attempt) {
                    sequence.start_step = Some(at_step);
                }
            }
            AttemptUpdate::Ended {
                attempt,
                output_tokens,
                is_end_of_sequence,
            } => {
                if let Some(sequence) = self.sequences.remove(&attempt) {
                    self.final_tokens -= u64::from(sequence.final_tokens);
                    self.remove_unused_chain(attempt);
                    let tokens = sequence.recorded_tokens..output_tokens;
                    lengths.record_tokens(sequence.booking.limits, tokens, is_end_of_sequence);
                }
            }
            AttemptUpdate::FirstStepMeasured { attempt, duration } => {
                let step_seconds = self.predict_step_seconds(self.running_tokens as f64);
                if let Some(cost) = &mut self.first_step
                    && let Some(sequence) = self.sequences.get(&attempt)
                    && let Some(contention) = sequence.contention
                {
                    let (tokens, seconds) =
                        (sequence.booking.prompt_tokens, duration.as_secs_f64());
                    cost.record_measurement(contention, tokens, step_seconds, seconds);
                }
            }
            AttemptUpdate::PrefillFinished { .. } | AttemptUpdate::FlexReserved { .. } => {}
        }
        false
    }

    /// An attempt that is booked again while it is reported has two sequences, and one chain.
    fn remove_unused_chain(&mut self, attempt: AttemptId) {
        if !self.has_sequence(attempt) {
            self.prefixes.remove(attempt);
        }
    }

    fn get_startable_tokens(&self) -> f64 {
        (self.get_capacity_tokens())
            .min(self.memory_tokens * (1.0 - 1.0 / GROWTH_MEMORY_DIVISOR as f64))
    }

    fn convert_to_step(&self, time: f64) -> f32 {
        ((time - self.forecast_time).max(0.0) / self.forecast_step_seconds) as f32
    }

    /// `output_tokens` are those of a running sequence at the forecast's step 0.
    fn create_shape(&self, booking: &BookedSequence, output_tokens: Option<u32>) -> SequenceShape {
        SequenceShape {
            prompt_tokens: booking.prompt_tokens,
            limits: booking.limits,
            start_step: match output_tokens {
                Some(tokens) => -(tokens as f32),
                None => self.convert_to_step(booking.start_time),
            },
        }
    }

    fn iter_sequences(&self) -> impl Iterator<Item = &Sequence> {
        let unreported = self.unreported_sequences.iter().map(|entry| &entry.0);
        (self.sequences.values().chain(unreported)).filter(|sequence| !sequence.is_cancelled)
    }

    fn get_shape(&self, sequence: &Sequence) -> SequenceShape {
        let output_tokens = sequence.count_output_tokens(self.reported_steps);
        self.create_shape(&sequence.booking, output_tokens)
    }

    fn rebuild_forecast(&mut self, lengths: &OutputLengths) {
        self.forecast_time = self.report_time;
        self.forecast_step_seconds = self.predict_full_step_seconds();
        *self.forecast = self.build_forecast(lengths);
        self.resident_forecast = (self.get_shared_tokens() > 0.0)
            .then(|| self.build_resident_forecast(lengths, |_| true).into());
        self.has_long_running_sequence =
            (self.sequences.values()).any(|sequence| sequence.exceeds_horizon(self.reported_steps));
        self.deadline_limit_tokens = self.compute_deadline_limit();
    }

    /// Returns the reported context that belongs to no known sequence.
    fn count_unknown_tokens(&self) -> u64 {
        let known_tokens = self.sequences.values().filter_map(|sequence| {
            let output_tokens = sequence.count_output_tokens(self.reported_steps)?;
            Some(u64::from(sequence.booking.prompt_tokens) + u64::from(output_tokens))
        });
        self.running_tokens.saturating_sub(known_tokens.sum())
    }

    /// An overdue sequence has no predictable end. Shorter prompts that were admitted for the time
    /// after it would overtake it on the worker, and could do so until its deadline.
    fn is_overdue(&self, sequence: &Sequence) -> bool {
        let overdue_time =
            self.report_time - self.targets.first_token_seconds * OVERDUE_TARGET_SHARE;
        sequence.start_step.is_none() && sequence.booking.start_time < overdue_time
    }

    /// Adds the context of `sequence` after its first `shared_tokens`.
    fn add_own_tokens(
        &self,
        forecast: &mut MemoryForecast,
        sequence: &Sequence,
        shared_tokens: u32,
        lengths: &OutputLengths,
    ) {
        let mut shape = self.get_shape(sequence);
        shape.prompt_tokens = shape.prompt_tokens.saturating_sub(shared_tokens);
        match self.is_overdue(sequence) {
            true => forecast.add_prefix(shape.prompt_tokens as f32, &[0.0; POINT_COUNT]),
            false => forecast.add_sequence(&shape, lengths, 1.0),
        }
    }

    /// Returns the forecast of the attended tokens.
    fn build_forecast(&self, lengths: &OutputLengths) -> MemoryForecast {
        let mut forecast = MemoryForecast::new(self.count_unknown_tokens() as f32);
        for sequence in self.iter_sequences() {
            self.add_own_tokens(&mut forecast, sequence, 0, lengths);
        }
        forecast
    }

    fn record_running_tokens(&mut self, lengths: &mut OutputLengths) {
        self.recorded_steps = self.reported_steps;
        for sequence in self.sequences.values_mut() {
            if let Some(output_tokens) = sequence.count_output_tokens(self.reported_steps) {
                let tokens = sequence.recorded_tokens..output_tokens;
                lengths.record_tokens(sequence.booking.limits, tokens, false);
                sequence.recorded_tokens = output_tokens;
            }
        }
    }

    fn take_unreported(&mut self, attempt: AttemptId) -> Option<Sequence> {
        let position = (self.unreported_sequences.iter()).position(|entry| entry.1 == attempt)?;
        let (sequence, ..) = self.unreported_sequences.remove(position);
        self.unreported_tokens -= u64::from(sequence.final_tokens);
        Some(sequence)
    }
}
