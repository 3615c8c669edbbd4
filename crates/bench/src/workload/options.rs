//! The command-line options that define a workload.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use kvfleet_config::Config;
use kvfleet_model::duration::parse_duration;
use kvfleet_protocol::ServiceTier;
use serde::{Deserialize, Serialize};

use super::random::RandomWorkload;
use super::{FleetSize, TimeUnit};
use crate::number_flags::{parse_non_negative, parse_positive, parse_share};

/// A short run divides DRAM, SSD and the workload's times by this.
const SHORT_RUN_DIVISOR: u32 = 10;
pub(super) const HOUR: Duration = Duration::from_secs(3600);
pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);

/// Returns what a full-size `time` of the workload takes in the run.
pub(super) fn scale_time(time: Duration, is_short_run: bool) -> Duration {
    time / if is_short_run { SHORT_RUN_DIVISOR } else { 1 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadName {
    /// 30% uploads of new documents and 70% follow-ups
    Rated,
    /// `rated`, with 25% of arrivals on one 80,000-token prefix for a time
    HotPrefix,
    /// `rated`, with half of the uploads from a Zipf library
    SharedDocuments,
    /// `rated`, with three times the output length
    DecodeBound,
    /// New documents with 4 to 20 simultaneous questions each, and the answers of `decode-bound`
    ParallelQuestions,
    /// `rated`, with max_tokens 1,000 and a 30 s deadline
    TightDeadlines,
    /// `rated` at 0.8 of the load, doubled for 3 s in every 12
    Bursty,
    /// The ideal share of prefill workers drifts between 20% and 70%, at a constant total demand
    ShiftingMix,
    /// The sizes of `rated` in sessions like a real trace's. 15% of follow-ups return after about
    /// an hour
    Returning,
    /// `returning` under a daily curve, with returns after about 4 hours. The load and the good
    /// share are the peak hour's
    Daily,
    /// The seed draws the requests, their arrivals, the tenants, the links and the fleet
    Random,
}

impl WorkloadName {
    /// Returns whether the default warm-up and duration measure a steady state.
    pub fn has_own_warm_up(self) -> bool {
        matches!(self, Self::Returning | Self::Daily | Self::Random)
    }
}

/// A change of load, written `TIME:LOAD`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadStep {
    pub at: Duration,
    pub load: f64,
}

impl FromStr for LoadStep {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (at, load) = text.split_once(':').ok_or("expected TIME:LOAD")?;
        Ok(Self {
            at: parse_duration(at).map_err(|error| error.to_string())?,
            load: parse_non_negative(load)?,
        })
    }
}

/// A change of the output lengths, written `TIME:FACTOR`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutputStep {
    pub at: Duration,
    /// At least 1.
    pub factor: f64,
}

impl FromStr for OutputStep {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (at, factor) = text.split_once(':').ok_or("expected TIME:FACTOR")?;
        Ok(Self {
            at: parse_duration(at).map_err(|error| error.to_string())?,
            factor: (factor.parse().ok())
                .filter(|factor| (1.0..=1000.0).contains(factor))
                .ok_or_else(|| format!("{factor:?} is not a number from 1 to 1000"))?,
        })
    }
}

/// A share of the arrivals, written `NAME:SHARE[:PRIORITY][:flex]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TenantShare {
    pub name: String,
    pub share: f64,
    pub priority: i32,
    #[serde(default)]
    pub service_tier: ServiceTier,
}

impl FromStr for TenantShare {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (text, service_tier) = match text.strip_suffix(":flex") {
            Some(text) => (text, ServiceTier::Flex),
            None => (text, ServiceTier::Default),
        };
        let (name, share, priority) = match text.split(':').collect::<Vec<_>>()[..] {
            [name, share] => (name, share, "0"),
            [name, share, priority] => (name, share, priority),
            _ => return Err("expected NAME:SHARE[:PRIORITY][:flex]".to_owned()),
        };
        Ok(Self {
            name: name.to_owned(),
            service_tier,
            share: parse_positive(share)?,
            priority: (priority.parse()).map_err(|_| format!("{priority:?} is not an integer"))?,
        })
    }
}

fn parse_retry_interval(text: &str) -> Result<Duration, String> {
    let interval = parse_duration(text).map_err(|error| error.to_string())?;
    (Duration::from_millis(1)..=Duration::from_secs(120))
        .contains(&interval)
        .then_some(interval)
        .ok_or_else(|| format!("{text:?} is not a time from 1ms to 2m"))
}

fn parse_day(text: &str) -> Result<Duration, String> {
    let day = parse_duration(text).map_err(|error| error.to_string())?;
    (Duration::from_secs(10)..=DAY)
        .contains(&day)
        .then_some(day)
        .ok_or_else(|| format!("{text:?} is not a time from 10s to 24h"))
}

/// Times are from the start of the run, warm-up included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Built-in workload
    #[arg(long, value_enum, default_value = "rated")]
    pub workload: WorkloadName,
    /// Replay a trace instead of a built-in workload: Mooncake or Bailian JSONL, or Azure or
    /// BurstGPT CSV
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "load", "rate", "load_steps"])]
    pub trace: Option<PathBuf>,
    /// The unit of the trace's timestamps [default: from its format and values]
    #[arg(long, value_name = "UNIT", requires = "trace")]
    pub trace_time_unit: Option<TimeUnit>,
    /// The tokens for each entry of the trace's hash_ids [default: from its rows]
    #[arg(long, value_name = "TOKENS", requires = "trace",
        value_parser = clap::value_parser!(u32).range(1..))]
    pub trace_block_tokens: Option<u32>,
    /// Divides the trace's timestamps
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = parse_positive)]
    pub speed: f64,
    /// Replay the trace this many times in a row. The passes share no block
    #[arg(long, value_name = "N", default_value_t = 1, requires = "trace",
        value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub repeat: u32,
    /// Offered load: 1 is 7.5 requests/s for each prefill worker (2.5 for decode-bound and parallel-questions), 3 for
    /// each worker for shifting-mix, and the ceiling for random. 0 leaves only --burst
    #[arg(long, default_value = "1", value_parser = parse_non_negative)]
    pub load: f64,
    /// Offered requests/s, instead of --load
    #[arg(long, conflicts_with = "load", value_parser = parse_non_negative)]
    pub rate: Option<f64>,
    /// Later loads, such as 60s:3,120s:0.5
    #[arg(long, value_name = "TIME:LOAD,...", value_delimiter = ',')]
    pub load_steps: Vec<LoadStep>,
    /// Multiply the output lengths from these times on, such as 10m:3,20m:1
    #[arg(long, value_name = "TIME:FACTOR,...", value_delimiter = ',')]
    pub output_steps: Vec<OutputStep>,
    /// The period of shifting-mix [default: 30m, or 3m for a short run]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub mix_period: Option<Duration>,
    /// Shorten the day of daily to this time. The gaps before returns, the SSDs and their wear
    /// period shrink with it [default: 24h, or 144m for a short run]
    #[arg(long, value_name = "TIME", value_parser = parse_day)]
    pub day: Option<Duration>,
    /// Scored time, after the warm-up [default: 60s, the whole trace, one period of shifting-mix,
    /// 1h for returning, a day for daily, or from the seed of random]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub duration: Option<Duration>,
    /// Unscored time at the start [default: 2h for returning, a day for daily, from the seed of
    /// random, 270s for another short run, otherwise 0s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub warm_up: Option<Duration>,
    /// Divide think time, DRAM and SSD by 10, so that the caches fill in minutes. It also divides
    /// the day, and the default times of returning and daily
    #[arg(long)]
    pub short_run: bool,
    /// Seed of the arrivals and the prompts
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Tenants, their shares of the arrivals and their requests' priority and service tier. A
    /// name may repeat
    #[arg(
        long,
        value_name = "NAME:SHARE[:PRIORITY][:flex],...",
        value_delimiter = ','
    )]
    pub tenants: Vec<TenantShare>,
    /// Send a request again up to this many times if it is refused or fails before its first
    /// token, with the delays and headers of the OpenAI SDK
    #[arg(long, value_name = "N", default_value_t = 0,
        value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub retries: u32,
    /// Retry after this time instead, ignoring retry-after-ms and sending no retry count
    #[arg(long, value_name = "TIME", requires = "retries", value_parser = parse_retry_interval)]
    pub retry_interval: Option<Duration>,
    /// Give this share of the requests, from 0 to 1, a log-uniform timeout of 0.1 to 10 s, and with
    /// ignore_eos one token for every 10 to 50 ms of it
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = parse_share)]
    #[serde(default)]
    pub short_deadlines: f64,
    /// Leave those requests their own output limits
    #[arg(long, requires = "short_deadlines")]
    #[serde(default)]
    pub natural_lengths: bool,
    /// When hot-prefix traffic starts. It also adds such traffic to returning and daily
    /// [default: after a quarter of the scored time of hot-prefix]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub hot_start: Option<Duration>,
    /// When hot-prefix traffic ends [default: after three quarters of the scored time]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub hot_end: Option<Duration>,
    /// Add this many simultaneous first readers of one new document. Several readers each append
    /// a 500-token question
    #[arg(long, value_name = "COUNT", default_value_t = 0,
        value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    pub burst: u32,
    /// Length of the burst's document
    #[arg(long, value_name = "TOKENS", default_value_t = 80_000,
        value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub burst_tokens: u32,
    /// Length of each answer in the burst, with ignore_eos [default: natural answers]
    #[arg(long, value_name = "TOKENS", value_parser = clap::value_parser!(u32).range(1..=1 << 24))]
    pub burst_output_tokens: Option<u32>,
    /// When the burst arrives [default: at the end of the warm-up]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub burst_at: Option<Duration>,
    #[command(flatten)]
    #[serde(default)]
    pub deployments: super::DeploymentOptions,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        use clap::{Args, FromArgMatches};
        let matches = Self::augment_args(clap::Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&matches).expect("every workload option has a default")
    }
}

impl WorkloadOptions {
    /// Applies what the workload implies for the cluster. Call it once, before starting the
    /// cluster and before [`super::Workload::new`].
    pub fn adjust_config(&self, config: &mut Config) {
        let hardware = &mut config.hardware;
        if self.short_run {
            hardware.dram_capacity.0 /= u64::from(SHORT_RUN_DIVISOR);
        }
        // The SSDs shrink with the day, so a write rate means the same drive writes a day.
        hardware.ssd_wear_period = self.scale_to_day(hardware.ssd_wear_period);
        let ssd_bytes = u128::from(hardware.ssd_capacity.as_u64());
        hardware.ssd_capacity =
            ByteSize((ssd_bytes * self.get_day().as_nanos() / DAY.as_nanos()) as u64);
        if matches!(
            self.workload,
            WorkloadName::DecodeBound | WorkloadName::ParallelQuestions
        ) {
            config.model.mean_output_tokens = 1200;
        }
        if let Some(random) = self.get_random_workload() {
            random.adjust_config(config);
        }
    }

    /// Returns the fleet that the seed of a `random` workload draws.
    pub fn get_drawn_fleet(&self) -> Option<FleetSize> {
        self.get_random_workload().map(|random| random.fleet)
    }

    pub(super) fn get_random_workload(&self) -> Option<Arc<RandomWorkload>> {
        (self.workload == WorkloadName::Random).then(|| RandomWorkload::from_seed(self.seed))
    }

    pub(super) fn scale_time(&self, time: Duration) -> Duration {
        scale_time(time, self.short_run)
    }

    pub(super) fn get_day(&self) -> Duration {
        self.day.unwrap_or(self.scale_time(DAY))
    }

    /// Returns the time that has the same share of the run's day as `time` has of 24 hours.
    pub(super) fn scale_to_day(&self, time: Duration) -> Duration {
        self.get_day().mul_f64(time.div_duration_f64(DAY))
    }

    pub(super) fn get_mix_period(&self) -> Duration {
        (self.mix_period).unwrap_or(self.scale_time(HOUR / 2))
    }

    pub(super) fn get_warm_up(&self) -> Duration {
        self.warm_up
            .unwrap_or_else(|| match self.get_random_workload() {
                Some(random) => random.get_warm_up(),
                None if self.workload == WorkloadName::Returning => self.scale_time(2 * HOUR),
                None if self.workload == WorkloadName::Daily => self.get_day(),
                None if self.short_run => Duration::from_secs(270),
                None => Duration::ZERO,
            })
    }

    /// Returns the scored time of a built-in workload.
    pub(super) fn get_duration(&self) -> Duration {
        self.duration
            .unwrap_or_else(|| match self.get_random_workload() {
                Some(random) => random.scored_duration,
                None if self.workload == WorkloadName::ShiftingMix => self.get_mix_period(),
                None if self.workload == WorkloadName::Returning => self.scale_time(HOUR),
                None if self.workload == WorkloadName::Daily => self.get_day(),
                None => Duration::from_secs(60),
            })
    }
}
