//! The description of a load run, which every generator process receives.

use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use kvfleet_client::ClientOptions;
use kvfleet_config::Config;
use serde::{Deserialize, Serialize};

use crate::{FleetSize, RunPlan, ScheduledRequest, Workload, WorkloadOptions};

/// The time that generator processes get to start.
const START_DELAY: Duration = Duration::from_secs(1);
/// The requests/s that keep a process under half a core and far under its descriptor limit,
/// with and without coalesced chunks.
const COALESCED_PROCESS_RATE: u64 = 500;
const UNCOALESCED_PROCESS_RATE: u64 = 150;
const RATE_WINDOW_SECONDS: u64 = 5;

/// One of `count` parts of the arrivals, written `INDEX/COUNT`. A session stays in one part, so that
/// one verifier hashes its document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn contains_arrival(self, arrival: &ScheduledRequest) -> bool {
        let last_segment = arrival.prompt.segments.last();
        last_segment.map_or(0, |segment| segment.content_id) % self.count == self.index
    }

    /// Returns `part_count` shards that together have this one's arrivals.
    pub(super) fn split_shard(self, part_count: u64) -> impl Iterator<Item = Self> {
        (0..part_count).map(move |part| Self {
            index: self.index + part * self.count,
            count: self.count * part_count,
        })
    }
}

impl FromStr for Shard {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Self {
                index: index.parse().ok()?,
                count: count.parse::<u16>().ok()?.into(),
            })
        };
        parse()
            .filter(|shard| shard.index < shard.count)
            .ok_or("expected INDEX/COUNT with INDEX from 0 to COUNT - 1")
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadJob {
    pub workload: WorkloadOptions,
    /// Its API keys are used for the tenants that they name.
    pub config: Config,
    pub plan: RunPlan,
    pub client: ClientOptions,
    pub shard: Shard,
    /// Time 0 of the run.
    pub started_at: SystemTime,
    pub process_count: u64,
    /// The arrivals in `shard`.
    pub request_count: u64,
}

impl LoadJob {
    /// Returns a job that starts in one second. `config` has been through
    /// [`WorkloadOptions::adjust_config`].
    pub fn new(
        options: &WorkloadOptions,
        config: &Config,
        fleet: FleetSize,
        client: ClientOptions,
    ) -> anyhow::Result<Self> {
        Self::new_shard(options, config, fleet, client, Shard::WHOLE)
    }

    pub fn new_shard(
        options: &WorkloadOptions,
        config: &Config,
        fleet: FleetSize,
        client: ClientOptions,
        shard: Shard,
    ) -> anyhow::Result<Self> {
        let workload = Workload::new(options, config, fleet)?;
        let plan = workload.get_plan().clone();
        let windows = workload
            .filter(|arrival| shard.contains_arrival(arrival))
            .map(|arrival| arrival.at.as_secs() / RATE_WINDOW_SECONDS);
        let (request_count, peak_count) = itertools::Itertools::dedup_with_count(windows)
            .fold((0, 0), |(total, peak), (count, _)| {
                (total + count as u64, peak.max(count as u64))
            });
        let is_coalesced = config.worker.stream_interval >= Duration::from_millis(100);
        let process_rate = if is_coalesced {
            COALESCED_PROCESS_RATE
        } else {
            UNCOALESCED_PROCESS_RATE
        };
        Ok(Self {
            workload: options.clone(),
            config: config.clone(),
            plan,
            client,
            shard,
            started_at: SystemTime::now() + START_DELAY,
            process_count: peak_count
                .div_ceil(process_rate * RATE_WINDOW_SECONDS)
                .clamp(1, 64),
            request_count,
        })
    }

    /// Returns time 0 on the monotonic clock.
    pub fn get_origin(&self) -> anyhow::Result<Instant> {
        let now = Instant::now();
        let origin = match self.started_at.elapsed() {
            Ok(elapsed) => now.checked_sub(elapsed),
            Err(error) => now.checked_add(error.duration()),
        };
        origin.context("the start time is out of range")
    }
}
