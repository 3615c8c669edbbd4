//! What a real cluster's admin ports, processes and audit logs show of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use kvfleet_admin::AdminClient;
use kvfleet_protocol::{Distance, Location, RequestId, Role, WorkerCounters};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    FleetObservations, FleetState, FleetUsage, LoadJob, ProcessUsage, SharedLinkUsage, UsageMeter,
};

/// Larger fleets are sampled less often than each second, so that sampling adds little load.
const MAX_SCRAPES_PER_SECOND: usize = 200;
/// Ends a round within 80% of its interval.
const SCRAPE_SPACING: Duration = Duration::from_millis(800 / MAX_SCRAPES_PER_SECOND as u64);
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(500);
/// For the first and the last round, without which the totals are unknown.
const BOUNDARY_SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
const SCRAPE_CONCURRENCY: usize = 8;
/// Covers the expiry of abandoned reservations and bookings.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers writing all of a worker's DRAM to its SSD, which pins blocks and changes the index.
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(300);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct MonitoredNode {
    pub name: String,
    pub role: Role,
    pub location: Location,
    /// On this machine.
    pub pid: u32,
    pub admin_url: String,
}

#[derive(Clone, Debug)]
pub struct FleetMonitor {
    pub nodes: Vec<MonitoredNode>,
    pub admin_client: AdminClient,
}

impl FleetMonitor {
    /// Samples the cluster from the job's start until the load has `finished`.
    pub(crate) async fn observe_run(
        &self,
        job: &LoadJob,
        generator_pids: &[u32],
        finished: &CancellationToken,
    ) -> anyhow::Result<FleetObservations> {
        let origin = job.get_origin()?;
        let nodes = self.nodes.iter().map(|node| (node.role.as_str(), node.pid));
        let generators = generator_pids.iter().map(|&pid| ("load generator", pid));
        let processes: Vec<_> = nodes.chain(generators).collect();
        let wait_until =
            |time: Duration| finished.run_until_cancelled(sleep_until((origin + time).into()));
        let measure_processes = async {
            wait_until(job.plan.scored_time.start).await;
            let first = ProcessSnapshot::new(&processes);
            wait_until(job.plan.scored_time.end).await;
            ProcessSnapshot::new(&processes).compute_usage(&first)
        };
        let measure_shared_links = async {
            wait_until(job.plan.scored_time.start).await;
            let first = self.read_remote_bytes().await;
            wait_until(job.plan.scored_time.end).await;
            let last = self.read_remote_bytes().await;
            let get_increase = |index: usize| last[index]?.checked_sub(first[index]?);
            SharedLinkUsage {
                cross_domain_bytes: get_increase(0),
                cross_zone_bytes: get_increase(1),
                ..SharedLinkUsage::default()
            }
        };
        let (usage, processes, shared_links) = tokio::join!(
            self.measure_usage(job, origin, finished),
            measure_processes,
            measure_shared_links
        );
        let usage = usage.map(|usage| FleetUsage {
            shared_links,
            ..usage
        });
        Ok(FleetObservations {
            usage: usage
                .inspect_err(|error| {
                    tracing::warn!("the report has no figures from the workers: {error:#}")
                })
                .ok(),
            processes,
            ..FleetObservations::default()
        })
    }

    /// Returns the first scheduler's counts of the bytes between domains and between zones. Each is
    /// `None` if no two nodes are that far apart, or if the scheduler does not answer.
    async fn read_remote_bytes(&self) -> [Option<u64>; 2] {
        let Some(scheduler) = self.nodes.iter().find(|node| node.role == Role::Scheduler) else {
            return [None; 2];
        };
        let distances =
            (self.nodes.iter()).map(|node| node.location.get_distance(&scheduler.location));
        let max_distance = distances.max();
        let request = self.admin_client.get_text(&scheduler.admin_url, "/metrics");
        let Ok(Ok(metrics)) = timeout(BOUNDARY_SCRAPE_TIMEOUT, request).await else {
            return [None; 2];
        };
        let values = parse_totals(&metrics);
        [
            (Distance::SameZone, "scheduler_cross_domain_bytes"),
            (Distance::OtherZone, "scheduler_cross_zone_bytes"),
        ]
        .map(|(distance, name)| {
            let value = values.get(name).filter(|_| max_distance >= Some(distance));
            value.map(|&value| value as u64)
        })
    }

    async fn measure_usage(
        &self,
        job: &LoadJob,
        origin: Instant,
        finished: &CancellationToken,
    ) -> anyhow::Result<FleetUsage> {
        let workers: Vec<_> = self
            .nodes
            .iter()
            .filter(|node| node.role.is_worker())
            .collect();
        let interval_seconds = workers.len().div_ceil(MAX_SCRAPES_PER_SECOND).max(1) as u64;
        let mut meter = UsageMeter::new(&job.plan);
        // The first round runs before time 0, and the last after the last request.
        let mut round_time = Duration::ZERO;
        // The workers whose counters do not cover the whole run.
        let mut unread_workers = BTreeSet::new();
        loop {
            let is_last_round = finished.is_cancelled();
            let is_boundary = is_last_round || round_time.is_zero();
            // A large fleet's scrapes in one burst would take several cores from its requests.
            let paced_from =
                (interval_seconds > 1 && !round_time.is_zero()).then_some(origin + round_time);
            let scrapes: Vec<_> = (workers.iter().enumerate())
                .map(async |(index, node)| {
                    if let Some(round_start) = paced_from {
                        let start_time = round_start + SCRAPE_SPACING * index as u32;
                        (finished.run_until_cancelled(sleep_until(start_time.into()))).await;
                    }
                    let text = timeout(
                        if is_boundary {
                            BOUNDARY_SCRAPE_TIMEOUT
                        } else {
                            SCRAPE_TIMEOUT
                        },
                        self.admin_client.get_text(&node.admin_url, "/metrics"),
                    )
                    .await;
                    (index, origin.elapsed(), text)
                })
                .collect();
            let mut samples = futures::stream::iter(scrapes).buffer_unordered(SCRAPE_CONCURRENCY);
            while let Some((index, now, text)) = samples.next().await {
                let MonitoredNode { name, role, .. } = workers[index];
                match text {
                    Ok(Ok(text)) => {
                        let counters = parse_counters(&text)
                            .with_context(|| format!("invalid /metrics of {name}"))?;
                        meter.add_sample(now, index, name, *role, &counters);
                    }
                    _ if is_boundary => _ = unread_workers.insert(name),
                    // A worker that is down has its activity counted in its next sample.
                    _ => {}
                }
            }
            meter.finish_round(round_time);
            if is_last_round {
                ensure!(
                    unread_workers.is_empty(),
                    "cannot read /metrics of {unread_workers:?} at the start or the end of the run"
                );
                return Ok(meter.into_usage());
            }
            round_time = Duration::from_secs(
                (origin.elapsed().as_secs() / interval_seconds + 1) * interval_seconds,
            );
            finished
                .run_until_cancelled(sleep_until((origin + round_time).into()))
                .await;
        }
    }

    /// Polls every node's `/state` until it is clean or the stores have not changed for 30 s, and
    /// returns the last one. Every node must be up.
    pub async fn collect_idle_state(&self) -> anyhow::Result<FleetState> {
        let started_at = Instant::now();
        let (mut stores, mut changed_at) = (Vec::new(), started_at);
        loop {
            let result = self.collect_state().await;
            if let Ok(state) = &result {
                if state.is_clean() {
                    return result;
                }
                let new_stores: Vec<_> =
                    state.workers.values().map(|worker| worker.store).collect();
                if new_stores != stores {
                    (stores, changed_at) = (new_stores, Instant::now());
                }
            }
            if changed_at.elapsed() > IDLE_TIMEOUT || started_at.elapsed() > DEMOTION_TIMEOUT {
                return result;
            }
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    async fn collect_state(&self) -> anyhow::Result<FleetState> {
        let requests: Vec<_> = (self.nodes.iter())
            .map(async |node| {
                let text = self.admin_client.get_text(&node.admin_url, "/state").await;
                anyhow::Ok((
                    node,
                    text.with_context(|| format!("cannot read the state of {}", node.name))?,
                ))
            })
            .collect();
        let mut responses = futures::stream::iter(requests).buffer_unordered(SCRAPE_CONCURRENCY);
        let mut state = FleetState::default();
        while let Some((node, text)) = responses.try_next().await? {
            let name = node.name.clone();
            match node.role {
                Role::Scheduler => _ = state.schedulers.insert(name, serde_json::from_str(&text)?),
                Role::Gateway => _ = state.gateways.insert(name, serde_json::from_str(&text)?),
                Role::Prefill | Role::Decode | Role::Auto => {
                    _ = state.workers.insert(name, serde_json::from_str(&text)?)
                }
            }
        }
        Ok(state)
    }
}

/// Returns the counters that have no labels, by the name between `kvfleet_` and `_total`.
fn parse_totals(metrics: &str) -> BTreeMap<&str, f64> {
    (metrics.lines())
        .filter_map(|line| line.strip_prefix("kvfleet_")?.split_once("_total "))
        .filter_map(|(name, value)| Some((name, value.parse().ok()?)))
        .collect()
}

/// Returns the counters that a [`UsageMeter`] reads.
fn parse_counters(metrics: &str) -> anyhow::Result<WorkerCounters> {
    let values = parse_totals(metrics);
    let get_value = |name| {
        let value = values
            .get(name)
            .filter(|value| value.is_finite() && **value >= 0.0);
        value
            .copied()
            .with_context(|| format!("kvfleet_{name}_total is missing or not a count"))
    };
    Ok(WorkerCounters {
        prefill_tokens: get_value("prefill_tokens")? as u64,
        busy_time: Duration::try_from_secs_f64(get_value("compute_busy_seconds")?)?,
        decode_context_token_steps: get_value("decode_context_token_steps")? as u64,
        sent_bytes: get_value("transfer_sent_bytes")? as u64,
        received_bytes: get_value("transfer_received_bytes")? as u64,
        ssd_read_bytes: get_value("ssd_read_bytes")? as u64,
        ssd_written_bytes: get_value("ssd_written_bytes")? as u64,
        evicted_dram_blocks: get_value("evicted_blocks")? as u64,
        evicted_ssd_blocks: get_value("ssd_evicted_blocks")? as u64,
        ..WorkerCounters::default()
    })
}

struct ProcessSnapshot<'a> {
    taken_at: Instant,
    /// Each live process's CPU seconds and private resident bytes, by kind and process id.
    samples: BTreeMap<(&'a str, u32), (f64, u64)>,
}

impl<'a> ProcessSnapshot<'a> {
    fn new(processes: &[(&'a str, u32)]) -> Self {
        let read_process = |pid: u32| -> procfs::ProcResult<(f64, u64)> {
            let process = procfs::process::Process::new(pid as i32)?;
            let (stat, memory) = (process.stat()?, process.statm()?);
            let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
            // Shared pages are mostly the executable, which every process would count again.
            Ok((
                cpu_seconds,
                memory.resident.saturating_sub(memory.shared) * procfs::page_size(),
            ))
        };
        let samples = processes
            .iter()
            .filter_map(|&key| Some((key, read_process(key.1).ok()?)));
        Self {
            taken_at: Instant::now(),
            samples: samples.collect(),
        }
    }

    /// Covers the processes that ran from `earlier` to this snapshot.
    fn compute_usage(&self, earlier: &Self) -> Vec<ProcessUsage> {
        let seconds = (self.taken_at - earlier.taken_at).as_secs_f64();
        let mut usage_by_kind = BTreeMap::new();
        for (key @ &(kind, _), &(cpu_seconds, resident_bytes)) in &self.samples {
            let Some((earlier_cpu_seconds, _)) = earlier.samples.get(key) else {
                continue;
            };
            let cores = (cpu_seconds - earlier_cpu_seconds) / seconds;
            let usage = (usage_by_kind.entry(kind)).or_insert_with(|| ProcessUsage {
                kind: kind.to_owned(),
                ..ProcessUsage::default()
            });
            usage.process_count += 1;
            usage.total_cores += cores;
            usage.max_cores = usage.max_cores.max(cores);
            usage.total_resident_bytes += resident_bytes;
            usage.max_resident_bytes = usage.max_resident_bytes.max(resident_bytes);
        }
        usage_by_kind.into_values().collect()
    }
}

/// Returns the request id at the start of each line of a worker's audit log.
pub fn read_audit_log(path: &Path) -> anyhow::Result<Vec<RequestId>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let ids = text.lines().zip(1u64..).filter_map(|(line, line_number)| {
        let id = line.split_whitespace().next()?.parse();
        Some(id.with_context(|| {
            format!(
                "{}, line {line_number}: expected a request id",
                path.display()
            )
        }))
    });
    ids.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_missing_counter_is_an_error_that_names_it() {
        let names = [
            "prefill_tokens",
            "compute_busy_seconds",
            "decode_context_token_steps",
            "transfer_sent_bytes",
            "transfer_received_bytes",
            "ssd_read_bytes",
            "ssd_written_bytes",
            "evicted_blocks",
            "ssd_evicted_blocks",
        ];
        let metrics = names
            .map(|name| format!("kvfleet_{name}_total 7\n"))
            .concat();
        assert_eq!(parse_counters(&metrics).unwrap().prefill_tokens, 7);
        for name in names.map(|name| format!("kvfleet_{name}_total")) {
            let error = parse_counters(&metrics.replace(&name, "other_total")).unwrap_err();
            assert!(error.to_string().starts_with(&name), "{error}");
        }
    }
}
