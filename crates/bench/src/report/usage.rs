//! What the workers did, from samples of their counters.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kvfleet_protocol::{Role, WorkerCounters, WorkerProfile};
use serde::{Deserialize, Serialize};

use crate::{FleetSize, RunPlan};

/// One direction of one worker's link, between two samples.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkUsage {
    pub worker: String,
    /// The start of the window, in seconds.
    pub at: f64,
    pub utilization: f64,
}

/// One direction of a domain's uplink or of a zone's link, over the scored time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UplinkUsage {
    /// Of the domain or the zone.
    pub name: String,
    pub mean_utilization: f64,
    /// In its busiest second.
    pub max_utilization: f64,
}

/// The traffic between domains and between zones. A figure is absent if there is only one of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SharedLinkUsage {
    /// The bytes that left a domain, including those that also left its zone.
    pub cross_domain_bytes: Option<u64>,
    pub cross_zone_bytes: Option<u64>,
    pub busiest_uplink: Option<UplinkUsage>,
    pub busiest_zone_link: Option<UplinkUsage>,
}

/// The fleet between two rounds of samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageWindow {
    /// The start of the window, in seconds.
    pub at: f64,
    pub prefill_busy_share: f64,
    /// Decode throughput, as a share of that with full batches that share no block.
    pub decode_busy_share: f64,
    pub max_link_utilization: f64,
    /// The rate of SSD writes, as a mean over the fleet's workers.
    #[serde(default)]
    pub drive_writes_per_day: f64,
    /// The sampled workers of each role.
    #[serde(default)]
    pub prefill_workers: u32,
    #[serde(default)]
    pub decode_workers: u32,
}

/// The mean utilization of the devices of one role's workers. A device without a rate counts as idle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeviceUtilization {
    pub ingress: f64,
    pub egress: f64,
    pub ssd_read: f64,
    pub ssd_write: f64,
}

/// The sums of the scored samples of one role's workers.
#[derive(Clone, Copy, Default)]
struct DeviceTotals {
    worker_seconds: f64,
    received_bytes: u64,
    sent_bytes: u64,
    ssd_read_bytes: u64,
    ssd_written_bytes: u64,
}

impl DeviceTotals {
    fn compute_utilization(&self, profile: &WorkerProfile) -> DeviceUtilization {
        let compute_share = |byte_count: u64, rate: Option<f64>| {
            rate.map_or(0.0, |rate| {
                byte_count as f64 / (rate * self.worker_seconds).max(1.0)
            })
        };
        DeviceUtilization {
            ingress: compute_share(self.received_bytes, profile.link_bytes_per_second),
            egress: compute_share(self.sent_bytes, profile.link_bytes_per_second),
            ssd_read: compute_share(self.ssd_read_bytes, profile.ssd_read_bytes_per_second),
            ssd_write: compute_share(self.ssd_written_bytes, profile.ssd_write_bytes_per_second),
        }
    }
}

/// The bytes that a worker writes to its SSD in a day, over the SSD's capacity.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DriveWritesPerDay {
    pub mean: f64,
    pub max: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FleetUsage {
    /// Over the whole run, warm-up included. The other totals cover the scored time.
    pub prefill_tokens: u64,
    pub evicted_dram_blocks: u64,
    pub evicted_ssd_blocks: u64,
    pub ssd_read_blocks: u64,
    /// The block bytes that workers sent.
    pub sent_bytes: u64,
    pub prefill_devices: DeviceUtilization,
    pub decode_devices: DeviceUtilization,
    /// Absent if the workers have no SSD.
    pub drive_writes_per_day: Option<DriveWritesPerDay>,
    /// Absent if the rate limiters are off.
    pub busiest_link: Option<LinkUsage>,
    #[serde(flatten)]
    pub shared_links: SharedLinkUsage,
    pub windows: Vec<UsageWindow>,
}

/// CPU and memory of all processes of one kind, over the scored time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub kind: String,
    pub process_count: u32,
    pub total_cores: f64,
    pub max_cores: f64,
    pub total_resident_bytes: u64,
    pub max_resident_bytes: u64,
}

/// Builds a [`FleetUsage`] from rounds of samples, usually one each second from time 0 until the
/// last request has ended.
pub struct UsageMeter {
    scored_time: Range<Duration>,
    day: Duration,
    block_bytes: u64,
    profile: WorkerProfile,
    fleet: FleetSize,
    /// By worker index. An elastic worker has the role in which it last computed.
    roles: Vec<Role>,
    /// One worker's context token steps in a second with full batches.
    decode_capacity: f64,
    /// By worker index.
    previous_samples: Vec<Option<(Duration, WorkerCounters)>>,
    window_start: Duration,
    window: UsageWindow,
    /// Of the prefill and of the decode workers.
    device_totals: [DeviceTotals; 2],
    /// The scored seconds of each worker index, and the bytes that it wrote to its SSD in them.
    ssd_writes: BTreeMap<usize, (f64, u64)>,
    usage: FleetUsage,
}

impl UsageMeter {
    pub fn new(plan: &RunPlan) -> Self {
        Self {
            scored_time: plan.scored_time.clone(),
            day: plan.get_day(),
            block_bytes: plan.model.get_block_bytes(),
            profile: plan.hardware.scale_to(&plan.model),
            fleet: plan.fleet,
            roles: vec![Role::Prefill; plan.fleet.prefill_workers as usize],
            decode_capacity: super::ceiling::compute_decode_capacity(&plan.hardware, 0.0),
            previous_samples: Vec::new(),
            window_start: Duration::ZERO,
            window: UsageWindow::default(),
            device_totals: Default::default(),
            ssd_writes: BTreeMap::new(),
            usage: FleetUsage::default(),
        }
    }

    /// Adds one worker's counters to the current round. Its first sample is the baseline.
    pub fn add_sample(
        &mut self,
        now: Duration,
        worker_index: usize,
        name: &str,
        role: Role,
        counters: &WorkerCounters,
    ) {
        if self.previous_samples.len() <= worker_index {
            self.previous_samples.resize(worker_index + 1, None);
        }
        let Some((since, previous)) = self.previous_samples[worker_index].replace((now, *counters))
        else {
            return;
        };
        // A restart resets the counters.
        let get_increase = |get: fn(&WorkerCounters) -> u64| {
            get(counters)
                .checked_sub(get(&previous))
                .unwrap_or(get(counters))
        };
        self.usage.prefill_tokens += get_increase(|counters| counters.prefill_tokens);
        let seconds = now.saturating_sub(since).as_secs_f64();
        if seconds == 0.0 {
            return;
        }
        let token_steps = get_increase(|counters| counters.decode_context_token_steps);
        self.roles
            .resize(self.roles.len().max(worker_index + 1), Role::Decode);
        self.roles[worker_index] = match role {
            Role::Auto if token_steps > 0 => Role::Decode,
            Role::Auto if get_increase(|counters| counters.prefill_tokens) > 0 => Role::Prefill,
            Role::Auto => self.roles[worker_index],
            role => role,
        };
        if self.roles[worker_index] == Role::Prefill {
            self.window.prefill_workers += 1;
            let busy_seconds =
                get_increase(|counters| counters.busy_time.as_micros() as u64) as f64 / 1e6;
            self.window.prefill_busy_share += busy_seconds / seconds;
        } else {
            self.window.decode_workers += 1;
            self.window.decode_busy_share += token_steps as f64 / seconds / self.decode_capacity;
        }
        let link_bytes = get_increase(|counters| counters.sent_bytes)
            .max(get_increase(|counters| counters.received_bytes));
        let utilization =
            (self.profile.link_bytes_per_second).map(|rate| link_bytes as f64 / seconds / rate);
        self.window.max_link_utilization = self
            .window
            .max_link_utilization
            .max(utilization.unwrap_or(0.0));
        let written_bytes = get_increase(|counters| counters.ssd_written_bytes);
        self.window.drive_writes_per_day += self.convert_to_drive_writes(written_bytes, seconds)
            / f64::from(self.fleet.get_worker_count());
        if !self.scored_time.contains(&since) {
            return;
        }
        self.usage.evicted_dram_blocks += get_increase(|counters| counters.evicted_dram_blocks);
        self.usage.evicted_ssd_blocks += get_increase(|counters| counters.evicted_ssd_blocks);
        let totals =
            &mut self.device_totals[usize::from(self.roles[worker_index] != Role::Prefill)];
        totals.worker_seconds += seconds;
        totals.received_bytes += get_increase(|counters| counters.received_bytes);
        totals.sent_bytes += get_increase(|counters| counters.sent_bytes);
        totals.ssd_read_bytes += get_increase(|counters| counters.ssd_read_bytes);
        totals.ssd_written_bytes += written_bytes;
        let (worker_seconds, worker_bytes) = self.ssd_writes.entry(worker_index).or_default();
        *worker_seconds += seconds;
        *worker_bytes += written_bytes;
        let busiest = self
            .usage
            .busiest_link
            .as_ref()
            .map(|link| link.utilization);
        if let Some(utilization) = utilization.filter(|_| utilization > busiest) {
            let (worker, at) = (name.to_owned(), since.as_secs_f64());
            self.usage.busiest_link = Some(LinkUsage {
                worker,
                at,
                utilization,
            });
        }
    }

    /// Ends the round of samples that was taken at `now`.
    pub fn finish_round(&mut self, now: Duration) {
        let window = std::mem::take(&mut self.window);
        let start = std::mem::replace(&mut self.window_start, now);
        if start < now && start < self.scored_time.end {
            let counts = match self.fleet.is_elastic {
                true => [window.prefill_workers.max(1), window.decode_workers.max(1)],
                false => [self.fleet.prefill_workers, self.fleet.decode_workers],
            };
            self.usage.windows.push(UsageWindow {
                prefill_busy_share: window.prefill_busy_share / f64::from(counts[0]),
                decode_busy_share: window.decode_busy_share / f64::from(counts[1]),
                at: start.as_secs_f64(),
                ..window
            });
        }
    }

    /// Returns the drive writes a day of a worker that writes `byte_count` in `seconds`.
    fn convert_to_drive_writes(&self, byte_count: u64, seconds: f64) -> f64 {
        byte_count as f64 / self.profile.ssd_bytes.max(1) as f64 * self.day.as_secs_f64() / seconds
    }

    fn compute_drive_writes_per_day(&self) -> Option<DriveWritesPerDay> {
        let rates = (self.ssd_writes.values())
            .map(|&(seconds, byte_count)| self.convert_to_drive_writes(byte_count, seconds));
        (self.profile.ssd_bytes > 0 && !self.ssd_writes.is_empty()).then(|| DriveWritesPerDay {
            mean: rates.clone().sum::<f64>() / rates.len() as f64,
            max: rates.fold(0.0, f64::max),
        })
    }

    pub fn into_usage(self) -> FleetUsage {
        let [prefill, decode] = self.device_totals;
        FleetUsage {
            ssd_read_blocks: (prefill.ssd_read_bytes + decode.ssd_read_bytes) / self.block_bytes,
            sent_bytes: prefill.sent_bytes + decode.sent_bytes,
            prefill_devices: prefill.compute_utilization(&self.profile),
            decode_devices: decode.compute_utilization(&self.profile),
            drive_writes_per_day: self.compute_drive_writes_per_day(),
            ..self.usage
        }
    }
}
