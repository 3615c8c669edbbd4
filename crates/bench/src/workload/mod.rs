//! Workloads: seeded, time-ordered streams of arrivals.

mod deployments;
mod options;
mod random;
mod reference_cache;
mod residency;
mod returning;
mod schedule;
mod sessions;
mod synthetic;
mod trace;

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use kvfleet_config::Config;
use kvfleet_model::{HardwareProfile, ModelConfig, mix};
use kvfleet_protocol::OutputLimits;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use crate::{Demand, PromptContent, RequestRecord, RetryPolicy, Segment};
pub use deployments::{
    DeploymentOptions, ModelShare, Replacement, RolloutPeriod, derive_next_version,
};
pub use options::{LoadStep, OutputStep, TenantShare, WorkloadName, WorkloadOptions};
use reference_cache::ReferenceTiers;
use residency::Residency;
use returning::ReturningTraffic;
use synthetic::SyntheticTraffic;
pub use trace::TimeUnit;

/// Keeps every sum of times far from overflow.
const MAX_RUN_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RequestClass {
    Upload,
    FollowUp,
    SharedDocument,
    /// The one request that puts the hot prefix in the pool.
    HotPrefixSeed,
    HotPrefix,
    Burst,
    Trace,
    /// The first request of a later session about a document.
    Return,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ScheduledRequest {
    /// The position in the workload, from 0.
    pub index: u64,
    /// The scheduled time, from the start of the run.
    pub at: Duration,
    pub class: RequestClass,
    /// An index into [`RunPlan::tenants`], which also gives the priority and the service tier.
    pub tenant_index: u16,
    pub prompt: PromptContent,
    pub limits: OutputLimits,
    /// The time from the request's last byte to its deadline.
    pub timeout: Duration,
    /// The prompt tokens that an unlimited cache would hit.
    pub reusable_tokens: u32,
    /// The prompt tokens that one LRU cache with the fleet's total bytes would hit.
    pub reference_cached_tokens: u32,
    /// Those of them that one LRU cache with the fleet's DRAM would miss.
    pub reference_ssd_tokens: u32,
    /// The prompt tokens that earlier requests could keep in decode memory, as a mean over its steps.
    pub resident_tokens: u32,
}

impl ScheduledRequest {
    /// `shared_tokens` is the longest prefix that an earlier prompt of the tenant had.
    /// [`Workload`] rounds it to blocks and fills in the fields that depend on the whole stream.
    fn new(
        at: Duration,
        class: RequestClass,
        tenant_index: u16,
        prompt: PromptContent,
        limits: OutputLimits,
        shared_tokens: u32,
    ) -> Self {
        Self {
            index: 0,
            at,
            class,
            tenant_index,
            prompt,
            limits,
            timeout: kvfleet_client::get_default_timeout(limits.max_tokens),
            reusable_tokens: shared_tokens,
            reference_cached_tokens: 0,
            reference_ssd_tokens: 0,
            resident_tokens: 0,
        }
    }

    fn set_limits(&mut self, limits: OutputLimits) {
        self.limits = limits;
        self.timeout = kvfleet_client::get_default_timeout(limits.max_tokens);
    }

    /// Multiplies the mean output length by `factor`, within the context limit. The model's own
    /// mean is fixed, so an answer that ends naturally gets a random `min_tokens`.
    fn lengthen_output(&mut self, factor: f64, model: &ModelConfig) {
        let multiply = |tokens: u32| (f64::from(tokens) * factor).round() as u32;
        let room = model
            .context_limit
            .saturating_sub(self.prompt.get_token_count());
        let mut limits = self.limits;
        limits.max_tokens = multiply(limits.max_tokens).min(room);
        if !limits.ignore_eos {
            let uniform = (mix(self.index) as f64 + 1.0) / 2_f64.powi(64);
            let added_tokens = -uniform.ln() * (factor - 1.0) * f64::from(model.mean_output_tokens);
            limits.min_tokens = (multiply(limits.min_tokens).saturating_add(added_tokens as u32))
                .min(limits.max_tokens);
        }
        self.set_limits(limits);
    }

    /// The shortest token intervals are beyond the default profile, and the longest is the target.
    fn shorten_deadline(&mut self, random: &mut impl Rng, has_natural_length: bool) {
        let seconds = 10_f64.powf(random.random_range(-1.0..1.0));
        self.timeout = Duration::from_millis((seconds * 1e3) as u64);
        if !has_natural_length {
            let token_count = (seconds / random.random_range(0.01..0.05)) as u32;
            self.limits = OutputLimits {
                max_tokens: token_count.min(self.limits.max_tokens),
                min_tokens: 0,
                ignore_eos: true,
            };
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSize {
    pub prefill_workers: u32,
    pub decode_workers: u32,
    /// All workers may change their role, and the counts are those at the start.
    #[serde(default)]
    pub is_elastic: bool,
}

/// The prefill workers' share of an elastic fleet at its start.
const INITIAL_PREFILL_SHARE: f64 = 0.4;

impl std::fmt::Display for FleetSize {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.is_elastic {
            true => write!(formatter, "{} elastic", self.get_worker_count()),
            false => write!(
                formatter,
                "{}+{}",
                self.prefill_workers, self.decode_workers
            ),
        }
    }
}

impl FleetSize {
    /// Divides `worker_count`, which is at least 2, and leaves each role a worker.
    pub fn from_prefill_share(worker_count: u32, prefill_share: f64) -> Self {
        let prefill_workers =
            ((f64::from(worker_count) * prefill_share).round() as u32).clamp(1, worker_count - 1);
        Self {
            prefill_workers,
            decode_workers: worker_count - prefill_workers,
            is_elastic: false,
        }
    }

    /// `worker_count` is at least 2.
    pub fn from_elastic_workers(worker_count: u32) -> Self {
        Self {
            is_elastic: true,
            ..Self::from_prefill_share(worker_count, INITIAL_PREFILL_SHARE)
        }
    }

    /// Returns the prefill workers that a load refers to, which an elastic fleet does not round.
    fn get_nominal_prefill_workers(self) -> f64 {
        match self.is_elastic {
            true => f64::from(self.get_worker_count()) * INITIAL_PREFILL_SHARE,
            false => self.prefill_workers.into(),
        }
    }

    pub fn get_worker_count(self) -> u32 {
        self.prefill_workers + self.decode_workers
    }
}

/// What a report needs to know of a run besides its requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunPlan {
    /// The built-in workload's name or the trace's file name.
    pub workload: String,
    /// What the seed of a `random` workload drew, or how a trace was read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    pub policy: String,
    pub seed: u64,
    pub is_short_run: bool,
    /// The initial load; a trace has none.
    pub load: Option<f64>,
    /// The workload, its load, the fleet and the policy are within the scope of P5.
    #[serde(default)]
    pub has_latency_promise: bool,
    /// The time that the report covers. No arrival comes after it.
    pub scored_time: Range<Duration>,
    /// The part of `scored_time` to which `daily` limits the figures about requests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_hour: Option<Range<Duration>>,
    /// Present for `daily`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub day: Option<Duration>,
    /// When hot-prefix traffic arrives.
    pub hot_time: Option<Range<Duration>>,
    /// Never empty.
    pub tenants: Vec<TenantShare>,
    #[serde(default)]
    pub retry_policy: RetryPolicy,
    pub fleet: FleetSize,
    pub model: ModelConfig,
    pub hardware: HardwareProfile,
}

impl RunPlan {
    pub fn is_flex_tenant(&self, tenant_index: u16) -> bool {
        (self.tenants.get(usize::from(tenant_index)))
            .is_some_and(|tenant| tenant.service_tier.is_flex())
    }

    /// Returns the time whose arrivals count in the good share, the rates and the ceiling.
    pub fn get_scored_arrival_time(&self) -> Range<Duration> {
        self.peak_hour.as_ref().unwrap_or(&self.scored_time).clone()
    }

    /// Returns the length of a day, which a short run divides as it does the SSDs.
    pub fn get_day(&self) -> Duration {
        (self.day).unwrap_or(options::scale_time(options::DAY, self.is_short_run))
    }
}

/// An iterator of arrivals in time order. The same options give the same arrivals.
pub struct Workload {
    plan: RunPlan,
    arrivals: Box<dyn Iterator<Item = ScheduledRequest> + Send>,
    next_index: u64,
    /// For each entry of `plan.tenants`, the index of the first entry with its name.
    namespace_indices: Vec<u16>,
    reference_tiers: ReferenceTiers,
    residency: Residency,
    /// In time order.
    output_steps: Vec<OutputStep>,
    short_deadline_share: f64,
    has_natural_lengths: bool,
    flex_timeout: Duration,
}

impl Workload {
    /// `config` has been through [`WorkloadOptions::adjust_config`].
    pub fn new(
        options: &WorkloadOptions,
        config: &Config,
        fleet: FleetSize,
    ) -> anyhow::Result<Self> {
        let random = options.get_random_workload();
        let rate_at_full_load = match &random {
            Some(random) => {
                let (limit, min_limit) = (config.model.context_limit, random::MIN_CONTEXT_LIMIT);
                ensure!(
                    limit >= min_limit,
                    "model.context_limit is {limit}, but --workload random needs {min_limit}"
                );
                ensure!(
                    options.tenants.is_empty() && !options.short_run,
                    "--workload random takes neither --tenants nor --short-run, because its seed draws the tenants and the think times"
                );
                random.compute_ceiling(config, fleet).requests_per_second
            }
            None => synthetic::get_rate_at_full_load(options.workload, fleet),
        };
        let mut plan = create_plan(options, config, fleet, rate_at_full_load)?;
        let namespace_indices: Vec<u16> = (plan.tenants.iter())
            .filter_map(|tenant| {
                plan.tenants
                    .iter()
                    .position(|other| other.name == tenant.name)
            })
            .map(|index| index as u16)
            .collect();
        let traffic: Box<dyn Iterator<Item = ScheduledRequest> + Send> =
            match (&options.trace, random) {
                (Some(path), _) => {
                    let (arrivals, notes) = trace::read_trace(path, options, &config.model)?;
                    plan.notes = notes;
                    let (arrivals, last_arrival) = trace::repeat_arrivals(arrivals, options.repeat);
                    if options.duration.is_none() {
                        plan.scored_time.end =
                            last_arrival.saturating_add(Duration::from_millis(1));
                    }
                    Box::new(arrivals)
                }
                (None, Some(random)) => {
                    let load = plan.load.unwrap_or_default();
                    Box::new(random.create_arrivals(load, &options.load_steps, rate_at_full_load))
                }
                (None, None) => match options.workload {
                    WorkloadName::Returning | WorkloadName::Daily => {
                        Box::new(ReturningTraffic::new(options, &plan)?)
                    }
                    _ => Box::new(SyntheticTraffic::new(
                        options,
                        &plan,
                        namespace_indices.clone(),
                    )?),
                },
            };
        let Range { start, end } = plan.scored_time;
        ensure!(
            start < end,
            "nothing is scored: the warm-up is {start:?} and the run ends at {end:?}"
        );
        ensure!(
            end <= MAX_RUN_DURATION,
            "the run ends at {end:?}, but the limit is {MAX_RUN_DURATION:?}"
        );
        let deployments = &options.deployments;
        deployments.validate(config, fleet, options.short_run)?;
        if let Some(last) = deployments
            .plan_replacements(fleet, options.short_run)
            .last()
        {
            let restart_at = last.at + last.downtime;
            ensure!(
                restart_at <= end,
                "--rollout restarts its last worker at {restart_at:?}, but the run ends at {end:?}"
            );
        }
        if let Some(burst_at) = options.burst_at.filter(|_| options.burst > 0) {
            ensure!(
                burst_at < end,
                "--burst-at is {burst_at:?}, but the run ends at {end:?}"
            );
        }
        let fixed_arrivals = synthetic::create_fixed_arrivals(options, &plan);
        if let Some(arrival) =
            (fixed_arrivals.iter()).find(|arrival| arrival.class == RequestClass::Burst)
        {
            let (prompt_tokens, max_tokens) =
                (arrival.prompt.get_token_count(), arrival.limits.max_tokens);
            let limit = config.model.context_limit;
            ensure!(
                prompt_tokens + max_tokens <= limit,
                "--burst-tokens gives a prompt of {prompt_tokens} tokens and max_tokens is {max_tokens}, but their sum must be at most model.context_limit, which is {limit}"
            );
        }
        let arrivals = fixed_arrivals
            .into_iter()
            .merge_by(traffic, |first, second| first.at <= second.at)
            .take_while(move |arrival| arrival.at < end);
        Ok(Self {
            plan,
            arrivals: Box::new(arrivals),
            next_index: 0,
            namespace_indices,
            reference_tiers: ReferenceTiers::new(config, fleet),
            residency: Residency::new(&config.model, &config.hardware),
            short_deadline_share: options.short_deadlines,
            has_natural_lengths: options.natural_lengths,
            flex_timeout: config.requests.flex_timeout,
            output_steps: (options.output_steps.iter().copied())
                .sorted_by_key(|step| step.at)
                .collect(),
        })
    }

    pub fn get_plan(&self) -> &RunPlan {
        &self.plan
    }

    /// Returns the work of the scored arrivals.
    pub fn measure_demand(self) -> Demand {
        let (model, time) = (self.plan.model.clone(), self.plan.get_scored_arrival_time());
        let mut demand = Demand::default();
        for arrival in self.filter(|arrival| time.contains(&arrival.at)) {
            demand.add_record(&RequestRecord::new(&arrival), &model);
        }
        demand
    }

    /// Returns the prefix that `hot-prefix` traffic shares.
    pub fn get_hot_prefix(&self) -> PromptContent {
        [synthetic::get_hot_segment(self.plan.seed)]
            .into_iter()
            .collect()
    }
}

impl Iterator for Workload {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        let mut arrival = self.arrivals.next()?;
        arrival.index = self.next_index;
        self.next_index += 1;
        let step = self.output_steps.iter().rfind(|step| step.at <= arrival.at);
        if let Some(step) = step.filter(|step| step.factor > 1.0) {
            arrival.lengthen_output(step.factor, &self.plan.model);
        }
        if self.plan.is_flex_tenant(arrival.tenant_index) {
            arrival.timeout = arrival.timeout.max(self.flex_timeout);
        } else if self.short_deadline_share > 0.0 {
            let random =
                &mut Xoshiro256PlusPlus::seed_from_u64(mix(self.plan.seed) ^ arrival.index);
            if random.random_bool(self.short_deadline_share) {
                arrival.shorten_deadline(random, self.has_natural_lengths);
            }
        }
        let namespace_index = self.namespace_indices[usize::from(arrival.tenant_index)];
        self.reference_tiers
            .record_hits(namespace_index, &mut arrival);
        arrival.resident_tokens = self.residency.record_arrival(namespace_index, &arrival);
        Some(arrival)
    }
}

fn create_plan(
    options: &WorkloadOptions,
    config: &Config,
    fleet: FleetSize,
    rate_at_full_load: f64,
) -> anyhow::Result<RunPlan> {
    let tenant_count = options.tenants.len();
    ensure!(
        tenant_count <= 1000,
        "--tenants has {tenant_count} entries, but the limit is 1000"
    );
    ensure!(
        !options.get_mix_period().is_zero(),
        "--mix-period must be positive"
    );
    let random = options.get_random_workload();
    let mut tenants = (random.as_ref())
        .map_or(&options.tenants[..], |random| random.get_tenants())
        .to_vec();
    if tenants.is_empty() {
        tenants.push(TenantShare {
            name: "default".to_owned(),
            share: 1.0,
            priority: 0,
            service_tier: Default::default(),
        });
    }
    let warm_up = options.get_warm_up();
    let duration = options.get_duration();
    for (flag, time) in [("--warm-up", warm_up), ("--duration", duration)] {
        ensure!(
            time <= MAX_RUN_DURATION,
            "{flag} is {time:?}, but the limit is {MAX_RUN_DURATION:?}"
        );
    }
    let day = (options.workload == WorkloadName::Daily).then(|| options.get_day());
    ensure!(
        day.is_some() || options.day.is_none(),
        "--day needs --workload daily"
    );
    let has_hot_prefix = match options.workload {
        WorkloadName::Returning | WorkloadName::Daily => options.hot_start.is_some(),
        workload => workload == WorkloadName::HotPrefix,
    };
    let hot_time = has_hot_prefix.then(|| {
        options.hot_start.unwrap_or(warm_up + duration / 4)
            ..options.hot_end.unwrap_or(warm_up + duration * 3 / 4)
    });
    if let Some(Range { start, end }) = hot_time {
        ensure!(
            start < end,
            "--hot-start is {start:?}, but must be before --hot-end, {end:?}"
        );
    }
    let load = options
        .rate
        .map_or(options.load, |rate| rate / rate_at_full_load);
    let scored_time = warm_up..warm_up + duration;
    Ok(RunPlan {
        has_latency_promise: (options.workload, options.burst) == (WorkloadName::Rated, 0)
            && options.trace.is_none()
            && options.deployments == DeploymentOptions::default()
            && options.output_steps.is_empty()
            && options.short_deadlines == 0.0
            && load <= 1.0
            && options.load_steps.iter().all(|step| step.load <= 1.0)
            && fleet.prefill_workers >= 8
            && 2 * fleet.decode_workers >= 3 * fleet.prefill_workers
            && config.policy.name == kvfleet_config::PolicyName::Kvfleet,
        workload: match &options.trace {
            Some(path) => path.file_name().unwrap_or_default().display().to_string(),
            None => get_value_name(&options.workload),
        },
        notes: random
            .map(|random| random.describe_draws())
            .unwrap_or_default(),
        policy: get_value_name(&config.policy.name),
        seed: options.seed,
        is_short_run: options.short_run,
        load: options.trace.is_none().then_some(load),
        peak_hour: day.and_then(|day| returning::find_peak_hour(&scored_time, day)),
        day,
        scored_time,
        hot_time,
        tenants,
        retry_policy: RetryPolicy {
            max_retries: options.retries,
            fixed_interval: options.retry_interval,
        },
        fleet,
        model: config.model.clone(),
        hardware: config.hardware.clone(),
    })
}

fn get_value_name(value: &impl clap::ValueEnum) -> String {
    let value = value.to_possible_value();
    value
        .map(|value| value.get_name().to_owned())
        .unwrap_or_default()
}

/// The families of content. Each numbers its members from 0.
#[derive(Clone, Copy)]
enum ContentKind {
    Session,
    LibraryDocument,
    HotPrefix,
    BurstDocument,
    BurstQuestion,
    Trace,
}

fn create_segment(seed: u64, kind: ContentKind, number: u64, token_count: u32) -> Segment {
    Segment {
        content_id: mix(mix(mix(seed) ^ kind as u64) ^ number),
        token_count,
    }
}
