//! Latency of small operations while the bulk transfer runs.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kvfleet_client::{PoolClient, PoolClientOptions};
use serde::Serialize;

use crate::cluster::LocalCluster;

const VALUE_BYTES: usize = 4096;
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Serialize)]
pub struct ProbeReport {
    /// A whole `get` call: the scheduler's lookup and the fetch.
    small_get: Latency,
    /// `/health` of each worker, which the thread that sends heartbeats answers.
    control_thread: Latency,
}

#[derive(Debug, Serialize)]
struct Latency {
    sample_count: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Latency {
    fn from_samples(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        let get_percentile =
            |percent: usize| samples[(samples.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        Self {
            sample_count: samples.len(),
            p50_ms: get_percentile(50),
            p99_ms: get_percentile(99),
            max_ms: get_percentile(100),
        }
    }
}

pub async fn measure_latency(
    cluster: &LocalCluster,
    options: PoolClientOptions,
    duration: Duration,
) -> Result<ProbeReport> {
    let deadline = Instant::now() + duration;
    let small_gets = tokio::task::spawn_blocking(move || time_small_gets(options, deadline));
    let mut samples = Vec::new();
    for worker in cluster
        .get_manifest()
        .get_workers()
        .collect::<Vec<_>>()
        .iter()
        .cycle()
    {
        let start_time = Instant::now();
        cluster
            .admin_client
            .get_text(&worker.admin_url, "/health")
            .await?;
        samples.push(start_time.elapsed());
        if Instant::now() >= deadline {
            break;
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    let report = ProbeReport {
        small_get: small_gets.await??,
        control_thread: Latency::from_samples(samples),
    };
    println!(
        "4 KiB get       {:.2?}\ncontrol thread  {:.2?}",
        report.small_get, report.control_thread
    );
    Ok(report)
}

fn time_small_gets(options: PoolClientOptions, deadline: Instant) -> Result<Latency> {
    let client = PoolClient::connect(PoolClientOptions {
        thread_count: std::num::NonZeroUsize::MIN,
        ..options
    })?;
    let (keys, values) = (["probe"], [[7; VALUE_BYTES]]);
    client.put(&keys, 0, &values)?;
    let mut samples = Vec::new();
    while samples.is_empty() || Instant::now() < deadline {
        let mut buffers = [[0; VALUE_BYTES]];
        let start_time = Instant::now();
        let lengths = client.get(&keys, 0, &mut buffers)?;
        samples.push(start_time.elapsed());
        ensure!(
            lengths == [Some(VALUE_BYTES)] && buffers == values,
            "the probe's value is missing or wrong"
        );
        std::thread::sleep(PROBE_INTERVAL);
    }
    Ok(Latency::from_samples(samples))
}
