//! `kvfleet bench`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use clap::{ArgGroup, value_parser};
use kvfleet_admin::AdminClient;
use kvfleet_bench::{
    FleetMonitor, FleetObservations, FleetSize, HistoryWriter, LoadJob, MonitoredNode, Recorder,
    Report, ReportOptions, Shard, Workload, WorkloadOptions, check_histories, read_audit_log,
    read_faults, run_generator_process, run_load,
};
use kvfleet_client::ClientOptions;
use kvfleet_config::{ApiKey, Config, ConfigArgs};
use kvfleet_protocol::Role;

use crate::cluster::{
    CONFIG_FILE_NAME, ClusterArgs, ClusterManifest, LayoutOptions, LocalCluster, Rollout,
    get_audit_log_path,
};
use crate::log_output::write_log_line;
use crate::process::watch_shutdown_signals;

const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("mode").args(["urls", "attach", "check", "plot"])))]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    target: TargetArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    generator: GeneratorArgs,
    #[command(flatten)]
    report: ReportOptions,
    #[command(flatten)]
    saved: SavedRunArgs,
    #[arg(long, hide = true)]
    generator_process: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Running cluster")]
struct TargetArgs {
    /// Gateways to load, instead of starting a cluster. --prefill, --decode and the
    /// configuration flags must describe their cluster
    #[arg(long = "url", value_name = "URL,...", value_delimiter = ',')]
    urls: Vec<String>,
    /// Load the cluster that `kvfleet up --state-dir DIR` runs, with its own configuration
    #[arg(long, value_name = "DIR", conflicts_with_all = ["ClusterArgs", "ConfigArgs"])]
    attach: Option<PathBuf>,
    /// API key for tenants that have none in the configuration
    #[arg(
        long,
        value_name = "KEY",
        env = "KVFLEET_API_KEY",
        hide_env_values = true
    )]
    api_key: Option<String>,
    /// PEM certificates to trust for https [default: the configuration's CA]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Load generator")]
struct GeneratorArgs {
    /// Generator processes [default: from the peak rate]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=256))]
    processes: Option<u64>,
    /// Multiplex requests over HTTP/2, which takes less CPU at high rates
    #[arg(long)]
    http2: bool,
    /// Send only this part of the arrivals, to share one run among machines
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["urls", "start_at", "history"])]
    shard: Option<Shard>,
    /// Start the run at this time, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(..1 << 40))]
    start_at: Option<u64>,
    /// Write what the clients sent and received as JSONL
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Saved runs")]
struct SavedRunArgs {
    /// Send no load: report on the --history files of one run, one for each shard
    #[arg(long, value_name = "FILE", num_args = 1..)]
    check: Vec<PathBuf>,
    /// The faults that were injected during that run, as JSONL
    #[arg(long, value_name = "FILE", requires = "check")]
    faults: Option<PathBuf>,
    /// The prefill workers' audit logs of that run
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "check")]
    audit_logs: Vec<PathBuf>,
    /// Send no load: plot goodput against load from --json reports
    #[arg(long, value_name = "FILE", num_args = 1..)]
    plot: Vec<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.generator_process {
        // A generator's own delay would count against the gateways that it times.
        crate::allocator::keep_freed_memory();
        return run_generator_process();
    }
    if !args.saved.plot.is_empty() {
        let mut reports = Vec::new();
        for path in &args.saved.plot {
            let context = || format!("cannot read the report {}", path.display());
            reports.extend(read_reports(path).with_context(context)?);
        }
        ensure!(!reports.is_empty(), "the files of --plot hold no report");
        return args.report.write_sweep(&reports);
    }
    let mut report = if !args.saved.check.is_empty() {
        check_saved_run(&args.saved)?
    } else if args.target.urls.is_empty() && args.target.attach.is_none() {
        let config = args.config.load_config()?;
        run_until_signal(measure_local_cluster(
            &args.cluster,
            config,
            &args.workload,
            &args.generator,
        ))?
    } else {
        run_until_signal(measure_running_cluster(&args))?
    };
    // Such a history may have faults, which only `--check --faults` knows.
    let latency_result = match !args.target.urls.is_empty() && args.generator.history.is_some() {
        true => Ok(()),
        false => report.require_first_token_latency(),
    };
    let result = report.record_checks([report.require_no_violations(), latency_result]);
    args.report.write_report(&report)?;
    result
}

/// Reads the `--json` file of one run or of several.
fn read_reports(path: &Path) -> anyhow::Result<Vec<Report>> {
    let bytes = std::fs::read(path)?;
    Ok(match bytes.trim_ascii_start().starts_with(b"[") {
        true => serde_json::from_slice(&bytes)?,
        false => vec![serde_json::from_slice(&bytes)?],
    })
}

/// Starts a cluster, runs the workload, stops the cluster and writes the report.
pub fn run_local(
    cluster: &ClusterArgs,
    config: Config,
    workload: &WorkloadOptions,
    options: &ReportOptions,
) -> anyhow::Result<()> {
    let mut report = run_until_signal(measure_local_cluster(
        cluster,
        config,
        workload,
        &GeneratorArgs::default(),
    ))?;
    let result = report.record_checks([report.require_no_violations()]);
    options.write_report(&report)?;
    result
}

#[tokio::main(flavor = "current_thread")]
async fn run_until_signal(
    measure: impl Future<Output = anyhow::Result<Report>>,
) -> anyhow::Result<Report> {
    watch_shutdown_signals()?
        .run_until_cancelled(measure)
        .await
        .context("interrupted")?
}

fn check_saved_run(args: &SavedRunArgs) -> anyhow::Result<Report> {
    let faults = args
        .faults
        .as_deref()
        .map(read_faults)
        .transpose()?
        .unwrap_or_default();
    let mut observations = FleetObservations::default();
    for path in &args.audit_logs {
        observations
            .prefilled_requests
            .extend(read_audit_log(path)?);
    }
    check_histories(
        &args.check,
        faults,
        observations,
        !args.audit_logs.is_empty(),
    )
}

pub fn create_monitor(manifest: &ClusterManifest, config: &Config) -> FleetMonitor {
    let nodes = manifest.processes.iter().map(|process| MonitoredNode {
        name: process.name.clone(),
        role: process.role,
        location: process.location.clone(),
        pid: process.pid,
        admin_url: process.admin_url.clone(),
    });
    FleetMonitor {
        nodes: nodes.collect(),
        admin_client: AdminClient::new(config.security.admin_token.clone()),
    }
}

/// Returns options that use the first API key and the CA of `config`.
pub fn create_client_options(gateway_urls: &[String], config: &Config) -> ClientOptions {
    ClientOptions {
        api_key: config
            .security
            .api_keys
            .first()
            .map(|entry| entry.key.clone()),
        ca_file: config
            .security
            .certificate_directory
            .as_ref()
            .map(|directory| directory.join("ca.pem")),
        ..ClientOptions::new(gateway_urls.to_vec())
    }
}

/// Prepares `config` for a cluster that is started for `workload`, and rejects a bad workload
/// before any process starts.
pub fn prepare_config(
    config: &mut Config,
    workload: &WorkloadOptions,
    fleet: FleetSize,
) -> anyhow::Result<()> {
    workload.adjust_config(config);
    let mut tenants = Workload::new(workload, config, fleet)?
        .get_plan()
        .tenants
        .clone();
    if workload.tenants.is_empty() && tenants.len() == 1 {
        tenants.clear();
    }
    let api_keys = &mut config.security.api_keys;
    for tenant in &tenants {
        if !api_keys.iter().any(|entry| entry.tenant == tenant.name) {
            let key = format!("{:032x}", rand::random::<u128>());
            api_keys.push(ApiKey::new(key, tenant.name.clone()));
        }
    }
    Ok(())
}

async fn measure_local_cluster(
    args: &ClusterArgs,
    mut config: Config,
    workload: &WorkloadOptions,
    generator: &GeneratorArgs,
) -> anyhow::Result<Report> {
    let fleet = args.get_fleet();
    prepare_config(&mut config, workload, fleet)?;
    let layout = LayoutOptions {
        has_audit_logs: true,
        deployments: workload.deployments.clone(),
        ..LayoutOptions::default()
    };
    let launched_at = std::time::Instant::now();
    let mut cluster = LocalCluster::prepare(args, &config, layout)?;
    cluster.launch().await?;
    let ready_seconds = launched_at.elapsed().as_secs_f64();
    let manifest = cluster.get_manifest();
    write_log_line(format_args!(
        "{} processes are ready after {ready_seconds:.1} s",
        manifest.processes.len()
    ));
    let monitor = create_monitor(manifest, &config);
    let job = LoadJob::new(
        workload,
        &config,
        fleet,
        create_client_options(&manifest.gateway_urls, &config),
    )?;
    let (origin, mut rollout) = (
        job.get_origin()?,
        Rollout::new(&workload.deployments, &cluster, workload.short_run),
    );
    // The monitor follows processes, and a replaced worker loses its counters.
    let run_monitor = rollout.is_finished().then_some(&monitor);
    let replace_workers = async {
        while !rollout.is_finished() {
            tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
            rollout.advance(&mut cluster, origin.elapsed()).await?;
        }
        Ok(())
    };
    let ((recorder, mut observations), ()) = tokio::try_join!(
        record_run(job, generator, run_monitor, true),
        replace_workers
    )?;
    if let Some(&(index, status)) = cluster.collect_exits().first() {
        anyhow::bail!("{}", cluster.describe_exit(index, status));
    }
    observations.state = Some(monitor.collect_idle_state().await?);
    for worker in
        (cluster.get_manifest().get_workers()).filter(|worker| worker.role != Role::Decode)
    {
        let path = get_audit_log_path(cluster.get_state_directory(), &worker.name);
        observations
            .prefilled_requests
            .extend(read_audit_log(&path)?);
    }
    cluster.stop().await;
    let mut report = recorder.create_report(observations);
    report
        .figures
        .insert("cluster_start_seconds".to_owned(), ready_seconds);
    Ok(report)
}

async fn measure_running_cluster(args: &Args) -> anyhow::Result<Report> {
    ensure!(
        args.workload.deployments.rollout.is_none(),
        "--rollout needs a cluster that `bench` starts; pass it to `kvfleet up` instead"
    );
    let mut workload = args.workload.clone();
    let (config, fleet, urls, monitor) = match &args.target.attach {
        Some(directory) => {
            let manifest = ClusterManifest::read(directory)?;
            let config_path = Some(directory.join(CONFIG_FILE_NAME));
            let config = ConfigArgs {
                config: config_path,
                ..ConfigArgs::default()
            }
            .load_config()?;
            let fleet = manifest.get_fleet();
            let monitor = create_monitor(&manifest, &config);
            if workload.deployments.models.is_empty() {
                workload.deployments.models = manifest.models;
            }
            (config, fleet, manifest.gateway_urls, Some(monitor))
        }
        None => (
            args.config.load_config()?,
            args.cluster.get_fleet(),
            args.target.urls.clone(),
            None,
        ),
    };
    let mut adjusted_config = config.clone();
    workload.adjust_config(&mut adjusted_config);
    let (actual, expected) = (
        config.model.mean_output_tokens,
        adjusted_config.model.mean_output_tokens,
    );
    ensure!(
        actual == expected,
        "model.mean_output_tokens is {actual}, but the workload needs a cluster with {expected}"
    );
    let mut client = create_client_options(&urls, &config);
    client.api_key = args.target.api_key.clone().or(client.api_key);
    client.ca_file = args.target.ca_file.clone().or(client.ca_file);
    let shard = args.generator.shard.unwrap_or(Shard::WHOLE);
    let job = LoadJob::new_shard(&workload, &config, fleet, client, shard)?;
    let (recorder, observations) =
        record_run(job, &args.generator, monitor.as_ref(), false).await?;
    Ok(recorder.create_report(observations))
}

async fn record_run(
    mut job: LoadJob,
    args: &GeneratorArgs,
    monitor: Option<&FleetMonitor>,
    is_audited: bool,
) -> anyhow::Result<(Recorder, FleetObservations)> {
    job.process_count = args.processes.unwrap_or(job.process_count);
    job.client.is_http2 = args.http2;
    if let Some(seconds) = args.start_at {
        job.started_at = UNIX_EPOCH + Duration::from_secs(seconds);
        ensure!(
            job.started_at > SystemTime::now(),
            "--start-at {seconds} is in the past"
        );
    }
    let mut history = args
        .history
        .as_deref()
        .map(|path| HistoryWriter::create(path, &job))
        .transpose()?;
    let mut recorder = Recorder::new(job.plan.clone(), Vec::new(), is_audited);
    let observations = run_load(&job, monitor, |record| {
        recorder.add_record(&record);
        if let Some(history) = &mut history {
            history.write_record(&record);
        }
    })
    .await?;
    history.map(HistoryWriter::finish_history).transpose()?;
    Ok((recorder, observations))
}
