//! `kvfleet chaos`: load and faults on real processes, checked against each promise.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use kvfleet_bench::{
    HistoryWriter, LoadJob, Recorder, RecoveryReport, Report, ReportOptions, WorkloadOptions,
    read_audit_log, read_usage_records, run_load,
};
use kvfleet_config::ConfigArgs;
use kvfleet_model::duration::parse_duration;
use kvfleet_protocol::Role;
use kvfleet_sim::ScriptedFault;

use super::bench::{create_client_options, create_monitor, prepare_config};
use crate::chaos::{Injector, generate_faults, run_resuming_clients};
use crate::cluster::{ClusterArgs, LayoutOptions, LocalCluster, get_audit_log_path};
use crate::log_output::write_log_line;
use crate::process::watch_shutdown_signals;

/// The end of a run has no seeded fault: 10 s to recover, then the time in which recovery is scored.
const HEALED_TIME: Duration = Duration::from_secs(25);

#[derive(clap::Args)]
#[command(
    mut_arg("load", |arg| arg.default_value("0.8")),
    mut_arg("warm_up", |arg| arg.default_value("10s").help("Unscored time at the start")),
    mut_arg("short_run", |arg| arg.hide(true)),
    mut_arg("gateways", |arg| arg.default_value("3").help("Gateways")),
    after_help = "Every run is a short run: think time, DRAM and SSD are divided by 10, so that \
                  eviction races transfers."
)]
pub struct Args {
    /// Inject this fault instead of seeded ones, as in 20s:pause:decode-3:5s. May repeat
    #[arg(long = "fault", value_name = "WHEN:KIND:NODES[:DURATION]")]
    faults: Vec<ScriptedFault>,
    /// Mean time between seeded faults
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_duration)]
    fault_gap: Duration,
    /// Partition with nftables, which needs root, instead of with proxies
    #[arg(long)]
    packet_filter: bool,
    /// Add this many clients that leave a stream with 16 choices before a fault, and resume it during the fault
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["models", "rollout"])]
    resuming_clients: u16,
    /// Write what the clients sent and received as JSONL
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    report: ReportOptions,
}

#[tokio::main]
pub async fn run(mut args: Args) -> anyhow::Result<()> {
    ensure!(
        args.fault_gap >= Duration::from_millis(100),
        "--fault-gap is {:?}, but must be at least 100ms",
        args.fault_gap
    );
    args.workload.short_run = true;
    args.cluster.distinct_addresses = true;
    let shutdown = watch_shutdown_signals()?;
    let mut report = shutdown
        .run_until_cancelled(record_run(&args))
        .await
        .context("interrupted")??;
    let recovery = report.recovery.as_ref().context("the run had no fault");
    let result = report.record_checks([
        report.require_no_violations(),
        recovery.and_then(RecoveryReport::require_targets),
    ]);
    args.report.write_report(&report)?;
    result
}

fn get_fault_period(job: &LoadJob) -> Range<Duration> {
    job.plan.scored_time.start..job.plan.scored_time.end.saturating_sub(HEALED_TIME)
}

fn select_faults(args: &Args, job: &LoadJob) -> anyhow::Result<Vec<ScriptedFault>> {
    if !args.faults.is_empty() {
        return Ok(args.faults.clone());
    }
    let topology = args.cluster.get_topology();
    let period = get_fault_period(job);
    let mut faults = generate_faults(
        topology,
        job.plan.hardware.ssd_count,
        args.workload.seed,
        period,
        args.fault_gap,
    );
    faults.retain(|fault| !(args.packet_filter && crate::chaos::needs_proxies(fault.kind)));
    ensure!(
        !faults.is_empty(),
        "--duration leaves no time for a fault before the last {HEALED_TIME:?}"
    );
    Ok(faults)
}

async fn record_run(args: &Args) -> anyhow::Result<Report> {
    let mut config = args.config.load_config()?;
    let fleet = args.cluster.get_fleet();
    prepare_config(&mut config, &args.workload, fleet)?;
    let usage_directory = tempfile::tempdir()?;
    config.gateway.usage_log = Some(usage_directory.path().display().to_string());
    let has_proxies = !args.packet_filter;
    let layout = LayoutOptions {
        has_audit_logs: true,
        has_proxies,
        deployments: args.workload.deployments.clone(),
        ..LayoutOptions::default()
    };
    let mut cluster = LocalCluster::prepare(&args.cluster, &config, layout)?;
    let client = create_client_options(&cluster.get_manifest().gateway_urls, &config);
    let monitor = create_monitor(cluster.get_manifest(), &config);

    let injector = Injector::launch_cluster(&mut cluster, &config).await?;
    let job = LoadJob::new(&args.workload, &config, fleet, client)?;
    let faults = select_faults(args, &job)?
        .into_iter()
        .map(|script| injector.resolve_fault(script));
    let mut faults = faults.collect::<anyhow::Result<Vec<_>>>()?;
    let deployments = &args.workload.deployments;
    for replacement in deployments.plan_replacements(fleet, true) {
        injector.add_replacement(&mut faults, replacement)?;
    }
    write_log_line(format_args!(
        "injecting {} faults in {:?} of load",
        faults.len(),
        job.plan.scored_time.end
    ));
    let mut records = Vec::new();
    let fault_times = faults.iter().map(|fault| fault.start).collect();
    // The report of `daily` needs the workers' SSD writes.
    let monitor = job.plan.day.map(|_| monitor);
    let (mut observations, mut faults, (), resumptions) = tokio::try_join!(
        run_load(&job, monitor.as_ref(), |record| records.push(record)),
        injector.inject_faults(
            &faults,
            job.get_origin()?.into(),
            get_fault_period(&job).end
        ),
        injector.roll_back(deployments.rollback, job.get_origin()?.into()),
        run_resuming_clients(&job, fault_times, args.resuming_clients),
    )?;
    let _proxies = injector.into_proxies();
    // A killed process loses its last counts, which these figures cannot tolerate.
    observations.processes.clear();
    if let Some(usage) = &mut observations.usage {
        (usage.prefill_tokens, usage.shared_links) = Default::default();
    }

    cluster.require_all_running()?;
    let manifest = cluster.get_manifest();
    observations.state = Some(
        create_monitor(manifest, &config)
            .collect_idle_state()
            .await?,
    );
    for (node, process) in manifest.processes.iter().enumerate() {
        if process.role.is_worker() {
            let path = get_audit_log_path(cluster.get_state_directory(), &process.name);
            let request_ids = read_audit_log(&path)?;
            for (_, fault) in faults
                .iter_mut()
                .filter(|(faulty_node, _)| *faulty_node == node)
            {
                fault.request_ids = Some(request_ids.iter().copied().collect());
            }
            if process.role != Role::Decode {
                observations.prefilled_requests.extend(request_ids);
            }
        }
    }
    cluster.stop().await;

    if let Some(path) = &args.history {
        let mut history = HistoryWriter::create(path, &job)?;
        records
            .iter()
            .for_each(|record| history.write_record(record));
        history.finish_history()?;
    }
    let mut faults = Vec::from_iter(faults.into_iter().map(|(_, fault)| fault));
    let mut recorder = Recorder::new(job.plan, faults.clone(), true);
    records
        .iter()
        .for_each(|record| recorder.add_record(record));
    let (mut report, mut usage_records) = (recorder.create_report(observations), Vec::new());
    read_usage_records(usage_directory.path(), &mut |record| {
        // The history has no request of the resuming clients, which alone have several choices.
        if record.choice_count.is_none_or(|count| count == 1) {
            usage_records.push(record);
        }
        Ok(())
    })?;
    // A drain that is cut short ends with SIGKILL. A pause loses no record.
    faults.retain(|fault| {
        ["kill", "power-loss", "drain"]
            .iter()
            .any(|kind| fault.description.starts_with(kind))
    });
    report.check.check_usage(&records, &faults, &usage_records);
    if args.resuming_clients > 0 {
        resumptions.add_to_report(&mut report);
    }
    Ok(report)
}
