//! Latency of small operations while the bulk transfer runs.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::FutureExt;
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
    /// The same during the warm-up, in which the workers touch their DRAM for the first time.
    control_thread_first_fill: Latency,
}

#[derive(Serialize)]
pub struct Latency {
    sample_count: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl std::fmt::Display for Latency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "p50 {:.2} ms  p99 {:.2} ms  max {:.2} ms  {} samples",
            self.p50_ms, self.p99_ms, self.max_ms, self.sample_count
        )
    }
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

/// Times `/health` of each worker in turn, until `phase` ends.
pub async fn time_control_threads<T>(
    cluster: &LocalCluster,
    phase: impl Future<Output = Result<T>>,
) -> Result<(T, Latency)> {
    let is_finished = Cell::new(false);
    let sample = async {
        let workers: Vec<_> = cluster.get_manifest().get_workers().collect();
        let mut samples = Vec::new();
        while samples.is_empty() || !is_finished.get() {
            let url = &workers[samples.len() % workers.len()].admin_url;
            let start_time = Instant::now();
            cluster.admin_client.get_text(url, "/health").await?;
            samples.push(start_time.elapsed());
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        Ok(Latency::from_samples(samples))
    };
    tokio::try_join!(phase.inspect(|_| is_finished.set(true)), sample)
}

pub async fn measure_latency(
    cluster: &LocalCluster,
    options: PoolClientOptions,
    duration: Duration,
    control_thread_first_fill: Latency,
) -> Result<ProbeReport> {
    let deadline = Instant::now() + duration;
    let small_gets = tokio::task::spawn_blocking(move || time_small_gets(options, deadline));
    let (small_get, control_thread) =
        time_control_threads(cluster, async { small_gets.await? }).await?;
    println!("4 KiB get                   {small_get}");
    println!("control thread              {control_thread}");
    println!("control thread, first fill  {control_thread_first_fill}");
    Ok(ProbeReport {
        small_get,
        control_thread,
        control_thread_first_fill,
    })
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
