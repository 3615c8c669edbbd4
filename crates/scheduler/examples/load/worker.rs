//! A worker that only reports: a queueing model of the plans that name it, and synthetic extents.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use kvfleet_model::{HardwareProfile, ModelConfig};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, FetchSample, FetchStep, INITIAL_SNAPSHOT_BLOCKS, MAX_FRAME_BYTES,
    Message, NodeId, OutputLimits, PingEcho, PoolOrder, QueuedPrefill, RateEstimates, Role, Tier,
    WorkerCounters, WorkerLoad, WorkerProfile, WorkerReport,
};
use kvfleet_transport::Connection;
use tokio::time::{Interval, MissedTickBehavior};

use crate::documents::Extent;

const CHURN_CHAIN_BLOCKS: u32 = 117;
const CHURN_CHAIN_COUNT: usize = 8;
/// The share of fetches that a retransmission delays.
const SLOW_FETCH_SHARE: f64 = 0.001;
pub const LIMITS: OutputLimits = OutputLimits {
    max_tokens: 2048,
    min_tokens: 0,
    ignore_eos: false,
};

/// Documents from this number on are new.
pub static NEXT_DOCUMENT: AtomicU64 = AtomicU64::new(1 << 32);

pub struct Job {
    pub attempt: AttemptId,
    pub prompt_tokens: u32,
    /// Tokens to compute, or to generate.
    pub token_count: u32,
    /// When the prefill is due, or when the sequence starts.
    pub time: Instant,
}

/// What the gateways and the main task tell a worker.
#[derive(Default)]
pub struct Inbox {
    pub jobs: Vec<Job>,
    pub fetches: Vec<FetchSample>,
    /// Makes the worker skip a sequence number, to which the scheduler answers with `Resync`.
    pub should_lose_report: bool,
}

impl Inbox {
    pub fn add_fetches(&mut self, steps: &[FetchStep]) {
        for step in steps {
            if let Some(&source) = step.sources.first() {
                self.add_fetch(source, step.blocks.len() as u64);
            }
        }
    }

    fn add_fetch(&mut self, source: NodeId, block_count: u64) {
        let delay = Duration::from_millis(if rand::random_bool(SLOW_FETCH_SHARE) {
            210
        } else {
            1
        });
        let byte_count = block_count * ModelConfig::default().get_block_bytes();
        let duration = delay + Duration::from_millis(20);
        (self.fetches).push(FetchSample::new(source, byte_count, duration, delay, false));
    }
}

pub struct FakeWorker {
    role: Role,
    profile: WorkerProfile,
    inbox: Arc<Mutex<Inbox>>,
    extents: Vec<Extent>,
    snapshot_position: usize,
    snapshot_credit: u32,
    churn_extents: VecDeque<Extent>,
    report_interval: Duration,
    events_per_second: f64,
    event_credit: f64,
    sequence_number: u64,
    ping: Option<(u64, Instant)>,
    counters: WorkerCounters,
    /// Sorted by time.
    waiting: VecDeque<Job>,
    /// Each with the step at which it started.
    running: Vec<(Job, u64)>,
    advanced_to: Instant,
}

/// Returns the profile of a worker that is `speedup` times as fast as the default one.
pub fn create_profile(speedup: f64) -> WorkerProfile {
    let mut hardware = HardwareProfile::default();
    hardware.prefill_tokens_per_second *= speedup;
    hardware.decode_step_base = hardware.decode_step_base.div_f64(speedup);
    hardware.decode_step_nanoseconds_per_token /= speedup;
    for rate in [
        &mut hardware.link_rate,
        &mut hardware.ssd_read_rate,
        &mut hardware.ssd_write_rate,
    ] {
        rate.0 = (rate.0 as f64 * speedup) as u64;
    }
    hardware.scale_to(&ModelConfig::default())
}

fn create_interval(period: Duration) -> Interval {
    let start = tokio::time::Instant::now() + period.mul_f64(rand::random());
    let mut interval = tokio::time::interval_at(start, period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}

impl Job {
    fn create_reserved_update(&self) -> AttemptUpdate {
        AttemptUpdate::Reserved {
            tenant: Default::default(),
            attempt: self.attempt,
            prompt_tokens: self.prompt_tokens,
            limits: LIMITS,
        }
    }
}

impl FakeWorker {
    pub fn new(
        role: Role,
        profile: WorkerProfile,
        extents: Vec<Extent>,
        report_interval: Duration,
        events_per_second: f64,
        inbox: Arc<Mutex<Inbox>>,
    ) -> Self {
        Self {
            role,
            profile,
            inbox,
            extents,
            snapshot_position: 0,
            snapshot_credit: 0,
            churn_extents: VecDeque::new(),
            report_interval,
            events_per_second,
            event_credit: rand::random(),
            sequence_number: 0,
            ping: None,
            counters: WorkerCounters::default(),
            waiting: VecDeque::new(),
            running: Vec::new(),
            advanced_to: Instant::now(),
        }
    }

    pub async fn run(mut self, mut connection: Connection) -> std::io::Result<()> {
        let min_interval = self.report_interval;
        let mut requested_interval = min_interval;
        let mut interval = create_interval(min_interval);
        loop {
            // A snapshot advances with each report, so it keeps the shortest interval.
            self.report_interval = match self.snapshot_position < self.extents.len() {
                true => min_interval,
                false => requested_interval.max(min_interval),
            };
            if interval.period() != self.report_interval {
                interval = create_interval(self.report_interval);
            }
            tokio::select! {
                _ = interval.tick() => {
                    connection.queue_frame(&Message::Report(Box::new(self.create_report())))?;
                    connection.flush().await?;
                }
                message = connection.read_frame(MAX_FRAME_BYTES) => match message? {
                    Message::Ping(value) => self.ping = Some((value, Instant::now())),
                    Message::ReportInterval(interval) => requested_interval = interval,
                    Message::Resync => self.sequence_number = 0,
                    Message::SnapshotCredit(block_count) => self.snapshot_credit = block_count,
                    Message::Probe { source, .. } => self.inbox.lock().unwrap().add_fetch(source, 24),
                    Message::PoolOrder(order) => {
                        if let PoolOrder::Copy { step, .. } = *order {
                            self.inbox.lock().unwrap().add_fetches(&[step]);
                        }
                    }
                    _ => {}
                },
            }
        }
    }

    fn create_report(&mut self) -> WorkerReport {
        let now = Instant::now();
        let mut report = WorkerReport::default();
        let inbox = std::mem::take(&mut *self.inbox.lock().unwrap());
        report.fetches = inbox.fetches;
        for job in inbox.jobs {
            report.updates.push(job.create_reserved_update());
            let position = self.waiting.partition_point(|other| other.time <= job.time);
            self.waiting.insert(position, job);
        }
        match self.role {
            Role::Prefill => self.advance_prefill(now, &mut report),
            _ => self.advance_decode(now, &mut report),
        }
        self.sequence_number += u64::from(inbox.should_lose_report);
        if self.sequence_number == 0 {
            self.start_stream(&mut report);
        }
        self.add_events(&mut report);
        report.sequence_number = self.sequence_number;
        self.sequence_number += 1;
        report.counters = self.counters;
        report.echo = self.ping.map(|(value, at)| PingEcho {
            value,
            held_for: now - at,
        });
        report.load.ssd_usable_bytes = self.profile.ssd_bytes;
        let estimate_rate =
            |rate: Option<f64>| (rate.unwrap() * rand::random_range(0.95..1.05)) as u64;
        report.load.rates = Some(RateEstimates {
            egress: estimate_rate(self.profile.link_bytes_per_second),
            ingress: estimate_rate(self.profile.link_bytes_per_second),
            ssd_read: estimate_rate(self.profile.ssd_read_bytes_per_second),
        });
        report
    }

    fn start_stream(&mut self, report: &mut WorkerReport) {
        report.profile = Some(self.profile.clone());
        report.updates = self
            .waiting
            .iter()
            .map(Job::create_reserved_update)
            .collect();
        for &(ref job, at_step) in &self.running {
            report.updates.push(job.create_reserved_update());
            report.updates.push(AttemptUpdate::DecodeStarted {
                attempt: job.attempt,
                at_step,
            });
        }
        (self.snapshot_position, self.snapshot_credit) = (0, INITIAL_SNAPSHOT_BLOCKS);
        self.churn_extents.clear();
    }

    /// Continues the snapshot, and stores and removes whole chains in turn.
    fn add_events(&mut self, report: &mut WorkerReport) {
        while self.snapshot_credit > 0
            && let Some(extent) = self.extents.get(self.snapshot_position)
        {
            report.events.push(extent.create_stored_event());
            self.snapshot_credit = self
                .snapshot_credit
                .saturating_sub(extent.blocks.len() as u32);
            self.snapshot_position += 1;
        }
        report.is_snapshot_complete = self.snapshot_position == self.extents.len();
        self.event_credit += self.events_per_second * self.report_interval.as_secs_f64();
        while self.event_credit >= 1.0 {
            self.event_credit -= 1.0;
            if self.churn_extents.len() == CHURN_CHAIN_COUNT {
                let oldest = self.churn_extents.pop_front();
                report
                    .events
                    .extend(oldest.map(|extent| extent.create_removed_event()));
            } else {
                let document = NEXT_DOCUMENT.fetch_add(1, Ordering::Relaxed);
                let extent = Extent {
                    document,
                    blocks: 0..CHURN_CHAIN_BLOCKS,
                    tier: Tier::Dram,
                };
                report.events.push(extent.create_stored_event());
                self.churn_extents.push_back(extent);
            }
        }
    }

    fn advance_prefill(&mut self, now: Instant, report: &mut WorkerReport) {
        let rate = self.profile.prefill_tokens_per_second;
        let elapsed = now - std::mem::replace(&mut self.advanced_to, now);
        let mut token_budget = (elapsed.as_secs_f64() * rate) as u32;
        while token_budget > 0
            && let Some(job) = self.waiting.front_mut()
        {
            let token_count = job.token_count.min(token_budget);
            job.token_count -= token_count;
            token_budget -= token_count;
            self.counters.prefill_charged_tokens += u64::from(token_count);
            self.counters.busy_time += Duration::from_secs_f64(f64::from(token_count) / rate);
            if job.token_count == 0 {
                let attempt = job.attempt;
                report
                    .updates
                    .push(AttemptUpdate::PrefillFinished { attempt });
                report.updates.push(AttemptUpdate::Ended {
                    attempt,
                    output_tokens: 0,
                    is_end_of_sequence: false,
                });
                self.waiting.pop_front();
            }
        }
        let queue = self.waiting.iter().map(|job| QueuedPrefill {
            attempt: job.attempt,
            remaining_tokens: job.token_count,
            due_after: job.time - now,
        });
        report.load.prefill_queue = queue.collect();
    }

    fn advance_decode(&mut self, now: Instant, report: &mut WorkerReport) {
        while self.advanced_to < now {
            let context_tokens = self.count_context_tokens();
            let step = self.profile.decode_step_base
                + Duration::from_secs_f64(
                    self.profile.decode_step_seconds_per_token * context_tokens as f64,
                );
            self.advanced_to += step;
            if !self.running.is_empty() {
                self.counters.decode_steps += 1;
                self.counters.decode_context_token_steps += context_tokens;
                self.counters.busy_time += step;
            }
        }
        let at_step = self.counters.decode_steps;
        let is_finished =
            |(job, start): &mut (Job, u64)| at_step - *start >= job.token_count.into();
        for (job, _) in self.running.extract_if(.., is_finished) {
            report.updates.push(AttemptUpdate::Ended {
                attempt: job.attempt,
                output_tokens: job.token_count,
                is_end_of_sequence: job.token_count < LIMITS.max_tokens,
            });
        }
        while let Some(job) = self.waiting.pop_front_if(|job| job.time <= now) {
            report.updates.push(AttemptUpdate::DecodeStarted {
                attempt: job.attempt,
                at_step,
            });
            self.running.push((job, at_step));
        }
        report.load = WorkerLoad {
            running_sequences: self.running.len() as u32,
            running_context_tokens: self.count_context_tokens(),
            reserved_context_tokens: self
                .waiting
                .iter()
                .map(|job| u64::from(job.prompt_tokens))
                .sum(),
            ..WorkerLoad::default()
        };
    }

    fn count_context_tokens(&self) -> u64 {
        (self.running.iter())
            .map(|(job, start)| u64::from(job.prompt_tokens) + self.counters.decode_steps - start)
            .sum()
    }
}
