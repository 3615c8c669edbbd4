//! `kvfleet bench-pool`: one scheduler, two workers and several client processes.

mod client_process;
mod plain_tcp;
mod probe;
mod workload;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use kvfleet_config::{Config, Encryption};
use kvfleet_protocol::{MAX_POOL_KEYS, MAX_POOL_VALUE_BYTES, Role};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use serde::Serialize;

use crate::cluster::{ClusterArgs, LocalCluster};
use crate::process::watch_shutdown_signals;
use client_process::ClientProcess;
use workload::{Phase, Workload};

const DEFAULT_BATCH_BYTES: usize = 256 << 20;
const MAX_DEFAULT_BATCH_SIZE: usize = 512;

#[derive(clap::Args)]
pub struct Args {
    /// Size of each value
    #[arg(long, value_name = "BYTES", default_value = "1MiB")]
    value_size: ByteSize,
    /// Client processes, each with one call in progress
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    clients: u16,
    /// Keep all values on one of the two workers
    #[arg(long)]
    one_worker: bool,
    /// Duration of the put phase, and of the get phase
    #[arg(long, value_name = "S", default_value_t = 3.0)]
    seconds: f64,
    /// Values in each call [default: 256 MiB of values, at most 512]
    #[arg(long, value_name = "N")]
    batch_size: Option<usize>,
    /// Total size of the values that the get phase cycles through
    #[arg(long, value_name = "BYTES", default_value = "1GiB")]
    working_set: ByteSize,
    /// Use TLS, with temporary certificates
    #[arg(long)]
    tls: bool,
    /// The value of transport.encryption
    #[arg(long, value_enum, default_value_t, requires = "tls")]
    encryption: Encryption,
    /// Also measure plain TCP on the same working set, over stream counts and congestion controls
    #[arg(long)]
    plain_tcp: bool,
    /// Also time 4 KiB gets during the get phase, and the workers' control threads
    #[arg(long)]
    probe: bool,
    /// Copy every send
    #[arg(long)]
    no_zero_copy: bool,
    /// Run as a client process with this JSON description
    #[arg(long, hide = true)]
    client_process: Option<String>,
}

#[derive(Serialize)]
struct Throughput {
    gb_per_second: f64,
    /// User and system time of all processes.
    cpu_seconds_per_gb: f64,
}

impl Throughput {
    fn new(byte_count: u64, wall_time: Duration, cpu_time: Duration) -> Self {
        let gigabytes = byte_count as f64 / 1e9;
        Self {
            gb_per_second: gigabytes / wall_time.as_secs_f64(),
            cpu_seconds_per_gb: cpu_time.as_secs_f64() / gigabytes,
        }
    }
}

impl std::fmt::Display for Throughput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{:6.2} GB/s  {:.2} CPU-s/GB",
            self.gb_per_second, self.cpu_seconds_per_gb
        )
    }
}

#[derive(Serialize)]
struct Report {
    value_size: usize,
    clients: u16,
    one_worker: bool,
    batch_size: usize,
    working_set_size: usize,
    tls: bool,
    put: Throughput,
    get: Throughput,
    /// Values compared byte for byte after the timed phases.
    compared_value_count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    probe: Option<probe::ProbeReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    plain_tcp: Option<plain_tcp::PlainTcpReport>,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(description) = &args.client_process {
        return client_process::serve_phases(&serde_json::from_str(description)?);
    }
    let mut workload = build_workload(&args)?;
    let mut config = Config::default();
    config.transport.zero_copy = workload.zero_copy;
    config.transport.encryption = args.encryption;
    let certificates = tempfile::tempdir()?;
    if args.tls {
        kvfleet_transport::write_certificates(
            certificates.path(),
            &["localhost".to_owned()],
            Duration::from_hours(24),
        )?;
        config.security.certificate_directory = Some(certificates.path().to_owned());
    }
    let working_set_size = usize::from(args.clients) * workload.get_resident_bytes();
    // Capacities apply unscaled. Either worker can hold the whole working set.
    config.hardware.full_bytes_per_token = config.model.bytes_per_token;
    config.hardware.dram_capacity =
        ByteSize::b(working_set_size as u64 * 9 / 8) + ByteSize::mib(64);
    config.hardware.ssd_capacity = ByteSize::b(0);
    config.hardware.rate_limiters = false;
    if args.one_worker {
        // A stripe's first key selects its worker, and all chains share that key.
        config.pool.stripe_blocks = Some(MAX_POOL_KEYS as u32);
    }

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let mut report = runtime.block_on(async {
        let shutdown = watch_shutdown_signals()?;
        let cluster_args = ClusterArgs {
            prefill: Some(1),
            decode: Some(1),
            gateways: Some(0),
            schedulers: Some(1),
            ..Default::default()
        };
        let benchmark = async {
            let cluster = LocalCluster::start(&cluster_args, &config).await?;
            let report = measure_cluster(&args, &config, &cluster, &mut workload).await;
            cluster.stop().await;
            report
        };
        shutdown
            .run_until_cancelled(benchmark)
            .await
            .context("interrupted")?
    })?;
    if args.plain_tcp {
        let destination_bytes =
            usize::from(args.clients) * workload.batch_size * workload.value_size;
        report.plain_tcp = Some(plain_tcp::find_best_throughput(
            working_set_size,
            destination_bytes,
        )?);
    }
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}

fn build_workload(args: &Args) -> Result<Workload> {
    let value_size = args.value_size.as_u64() as usize;
    ensure!(
        (workload::MIN_VALUE_BYTES..=MAX_POOL_VALUE_BYTES).contains(&value_size),
        "--value-size is {value_size}, but must be between {} and {MAX_POOL_VALUE_BYTES}",
        workload::MIN_VALUE_BYTES
    );
    ensure!(
        (0.01..=3600.0).contains(&args.seconds),
        "--seconds is {}, but must be between 0.01 and 3600",
        args.seconds
    );
    let client_bytes = (args.working_set.as_u64() as usize).div_ceil(args.clients.into());
    let default_batch_size =
        (DEFAULT_BATCH_BYTES.min(client_bytes) / value_size).clamp(1, MAX_DEFAULT_BATCH_SIZE);
    let batch_size = args.batch_size.unwrap_or(default_batch_size);
    let max_batch_size = MAX_POOL_KEYS - usize::from(args.one_worker);
    ensure!(
        (1..=max_batch_size).contains(&batch_size),
        "--batch-size is {batch_size}, but must be between 1 and {max_batch_size}"
    );
    Ok(Workload {
        value_size,
        batch_size,
        resident_batch_count: client_bytes.div_ceil(batch_size * value_size).max(1),
        shared_key_count: args.one_worker.into(),
        zero_copy: !args.no_zero_copy,
        phase_duration: Duration::from_secs_f64(args.seconds),
        ..Default::default()
    })
}

async fn measure_cluster(
    args: &Args,
    config: &Config,
    cluster: &LocalCluster,
    workload: &mut Workload,
) -> Result<Report> {
    let manifest = cluster.get_manifest();
    workload.schedulers = manifest
        .get_processes(Role::Scheduler)
        .map(|process| process.address.to_string())
        .collect();
    workload.certificate_directory = config.security.certificate_directory.clone();
    let spawn_client = |client_index| {
        ClientProcess::spawn(&Workload {
            client_index,
            ..workload.clone()
        })
    };
    let mut clients = (0..args.clients)
        .map(spawn_client)
        .collect::<Result<Vec<_>>>()?;
    let node_ids = manifest.processes.iter().map(|process| process.pid);
    let process_ids: Vec<u32> = node_ids
        .chain(clients.iter().map(|client| client.process_id))
        .collect();
    let mut run_phase = async |phase| -> Result<(u64, Throughput)> {
        let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time(&process_ids)?);
        let counts = try_join_all(clients.iter_mut().map(|client| client.run_phase(phase))).await?;
        let value_count: u64 = counts.iter().sum();
        let cpu_time = get_cpu_time(&process_ids)? - start_cpu_time;
        Ok((
            value_count,
            Throughput::new(
                value_count * workload.value_size as u64,
                start_time.elapsed(),
                cpu_time,
            ),
        ))
    };

    let warm_up = run_phase(Phase::WarmUp);
    let first_fill_latency = match args.probe {
        true => Some(probe::time_control_threads(cluster, warm_up).await?.1),
        false => warm_up.await.map(|_| None)?,
    };
    let (_, put) = run_phase(Phase::Put).await?;
    println!("put  {put}");
    run_phase(Phase::Fill).await?;
    let probe = async {
        match first_fill_latency {
            Some(first_fill_latency) => probe::measure_latency(
                cluster,
                workload.get_client_options(),
                workload.phase_duration,
                first_fill_latency,
            )
            .await
            .map(Some),
            None => Ok(None),
        }
    };
    let ((_, get), probe) = tokio::try_join!(run_phase(Phase::Get), probe)?;
    println!("get  {get}");
    let (compared_value_count, _) = run_phase(Phase::Compare).await?;
    Ok(Report {
        value_size: workload.value_size,
        clients: args.clients,
        one_worker: args.one_worker,
        batch_size: workload.batch_size,
        working_set_size: usize::from(args.clients) * workload.get_resident_bytes(),
        tls: args.tls,
        put,
        get,
        compared_value_count,
        probe,
        plain_tcp: None,
    })
}

fn get_cpu_time(process_ids: &[u32]) -> Result<Duration> {
    let read_clock = |&id: &u32| {
        Ok(Duration::from(
            clock_getcpuclockid(Pid::from_raw(id as i32))?.now()?,
        ))
    };
    process_ids.iter().map(read_clock).sum()
}
