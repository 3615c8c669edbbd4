//! Workloads: seeded, time-ordered streams of arrivals.

mod options;
mod reference_cache;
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
use serde::{Deserialize, Serialize};

use crate::{PromptContent, Segment};
pub use options::{LoadStep, TenantShare, WorkloadName, WorkloadOptions};
use reference_cache::ReferenceCache;
use synthetic::SyntheticTraffic;

const DEFAULT_DURATION: Duration = Duration::from_secs(60);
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
}

#[derive(Clone, Debug, PartialEq)]
pub struct Arrival {
    /// The position in the workload, from 0.
    pub index: u64,
    /// The scheduled time, from the start of the run.
    pub at: Duration,
    pub class: RequestClass,
    /// An index into [`RunPlan::tenants`], which also gives the priority.
    pub tenant_index: u16,
    pub prompt: PromptContent,
    pub limits: OutputLimits,
    /// The time from the request's last byte to its deadline.
    pub timeout: Duration,
    /// The prompt tokens that an unlimited cache would hit.
    pub reusable_tokens: u32,
    /// The prompt tokens that one LRU cache with the fleet's total bytes would hit.
    pub reference_cached_tokens: u32,
}

impl Arrival {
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
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetSize {
    pub prefill_workers: u32,
    pub decode_workers: u32,
}

/// What a report needs to know of a run besides its requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunPlan {
    /// The built-in workload's name or the trace's file name.
    pub workload: String,
    pub policy: String,
    pub seed: u64,
    pub is_short_run: bool,
    /// The initial load; a trace has none.
    pub load: Option<f64>,
    /// Arrivals in this range are scored. None comes after it.
    pub scored_time: Range<Duration>,
    /// When hot-prefix traffic arrives.
    pub hot_time: Option<Range<Duration>>,
    /// Never empty.
    pub tenants: Vec<TenantShare>,
    pub fleet: FleetSize,
    pub model: ModelConfig,
    pub hardware: HardwareProfile,
}

/// An iterator of arrivals in time order. The same options give the same arrivals.
pub struct Workload {
    plan: RunPlan,
    arrivals: Box<dyn Iterator<Item = Arrival> + Send>,
    next_index: u64,
    /// For each entry of `plan.tenants`, the index of the first entry with its name.
    namespace_indices: Vec<u16>,
    reference_cache: ReferenceCache,
}

impl Workload {
    /// `config` has been through [`WorkloadOptions::adjust_config`].
    pub fn new(
        options: &WorkloadOptions,
        config: &Config,
        fleet: FleetSize,
    ) -> anyhow::Result<Self> {
        let mut plan = create_plan(options, config, fleet)?;
        let namespace_indices: Vec<u16> = (plan.tenants.iter())
            .filter_map(|tenant| {
                plan.tenants
                    .iter()
                    .position(|other| other.name == tenant.name)
            })
            .map(|index| index as u16)
            .collect();
        let traffic: Box<dyn Iterator<Item = Arrival> + Send> = match &options.trace {
            Some(path) => {
                let arrivals = trace::read_trace(path, options, &config.model)?;
                if options.duration.is_none() {
                    let last_arrival = arrivals.last().map_or(Duration::ZERO, |last| last.at);
                    plan.scored_time.end = last_arrival + Duration::from_millis(1);
                }
                Box::new(arrivals.into_iter())
            }
            None => Box::new(SyntheticTraffic::new(
                options,
                &plan,
                namespace_indices.clone(),
            )?),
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
        let profile = config.hardware.scale_to(&config.model);
        let worker_blocks =
            (profile.dram_bytes + profile.ssd_bytes) / config.model.get_block_bytes();
        let worker_count = u64::from(fleet.prefill_workers + fleet.decode_workers);
        Ok(Self {
            plan,
            arrivals: Box::new(arrivals),
            next_index: 0,
            namespace_indices,
            reference_cache: ReferenceCache::new(
                worker_blocks * worker_count,
                config.model.block_tokens,
            ),
        })
    }

    pub fn get_plan(&self) -> &RunPlan {
        &self.plan
    }

    /// Returns the prefix that `hot-prefix` traffic shares.
    pub fn get_hot_prefix(&self) -> PromptContent {
        [synthetic::get_hot_segment(self.plan.seed)]
            .into_iter()
            .collect()
    }
}

impl Iterator for Workload {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let mut arrival = self.arrivals.next()?;
        arrival.index = self.next_index;
        self.next_index += 1;
        let block_tokens = self.plan.model.block_tokens;
        // A request computes at least one token.
        let max_cached_tokens = arrival.prompt.get_token_count() - 1;
        let namespace_index = self.namespace_indices[usize::from(arrival.tenant_index)];
        let cached_blocks = self
            .reference_cache
            .access_prompt(namespace_index, &arrival.prompt);
        arrival.reference_cached_tokens = (cached_blocks * block_tokens).min(max_cached_tokens);
        arrival.reusable_tokens =
            (arrival.reusable_tokens / block_tokens * block_tokens).min(max_cached_tokens);
        Some(arrival)
    }
}

fn create_plan(
    options: &WorkloadOptions,
    config: &Config,
    fleet: FleetSize,
) -> anyhow::Result<RunPlan> {
    let tenant_count = options.tenants.len();
    ensure!(
        tenant_count <= 1000,
        "--tenants has {tenant_count} entries, but the limit is 1000"
    );
    let mut tenants = options.tenants.clone();
    if tenants.is_empty() {
        tenants.push(TenantShare {
            name: "default".to_owned(),
            share: 1.0,
            priority: 0,
        });
    }
    let warm_up = options.get_warm_up();
    let duration = options.duration.unwrap_or(DEFAULT_DURATION);
    for (flag, time) in [("--warm-up", warm_up), ("--duration", duration)] {
        ensure!(
            time <= MAX_RUN_DURATION,
            "{flag} is {time:?}, but the limit is {MAX_RUN_DURATION:?}"
        );
    }
    let hot_time = (options.workload == WorkloadName::HotPrefix).then(|| {
        options.hot_start.unwrap_or(warm_up + duration / 4)
            ..options.hot_end.unwrap_or(warm_up + duration * 3 / 4)
    });
    if let Some(Range { start, end }) = hot_time {
        ensure!(
            start < end,
            "--hot-start is {start:?}, but must be before --hot-end, {end:?}"
        );
    }
    let rate_at_full_load = synthetic::get_rate_at_full_load(options.workload, fleet);
    let load = options
        .rate
        .map_or(options.load, |rate| rate / rate_at_full_load);
    Ok(RunPlan {
        workload: match &options.trace {
            Some(path) => path.file_name().unwrap_or_default().display().to_string(),
            None => get_value_name(&options.workload),
        },
        policy: get_value_name(&config.policy.name),
        seed: options.seed,
        is_short_run: options.short_run,
        load: options.trace.is_none().then_some(load),
        scored_time: warm_up..warm_up + duration,
        hot_time,
        tenants,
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
