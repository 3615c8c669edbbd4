//! `kvfleet simulate`.

mod deletion;
mod sweep;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::value_parser;
use indicatif::{ProgressBar, ProgressStyle};
use kvfleet_bench::{FleetSize, Report, ReportOptions, WorkloadOptions, parse_share};
use kvfleet_config::{ConfigArgs, PolicyName};
use kvfleet_model::duration::parse_duration;
use kvfleet_sim::{
    DomainRouting, FaultTarget, LocationOptions, Objective, Scenario, ScriptedFault, Search,
    Topology, add_random_faults, check_fault_run, choose_thread_count, estimate_busy_workers,
    generate_scenario, run_simulation,
};
use rayon::prelude::*;
use tracing::subscriber::NoSubscriber;

/// The largest fleet whose fault runs use real payloads without `--real-payloads`.
const MAX_REAL_PAYLOAD_WORKERS: u32 = 100;

/// About a hundred times what one seed takes.
const SEED_TIMEOUT: Duration = Duration::from_secs(60);

/// The flags and groups of flags that `--seeds` replaces.
const SCENARIO_FLAGS: [&str; 26] = [
    "session_shares",
    "fixed_share",
    "independent_domains",
    "LocationOptions",
    "oversubscription",
    "zone_link_share",
    "workers",
    "prefill",
    "decode",
    "gateways",
    "schedulers",
    "latency",
    "report_delay",
    "jitter",
    "stragglers",
    "straggler_speed",
    "real_payloads",
    "threads",
    "scripts",
    "has_random_faults",
    "restarts_per_minute",
    "loads",
    "policies",
    "find",
    "Objective",
    "ConfigArgs",
];

/// Adds the workload's flags. Their clap group is empty, because [`WorkloadOptions`] flattens another struct.
fn list_scenario_flags() -> Vec<clap::Id> {
    let command = <WorkloadOptions as clap::Args>::augment_args(clap::Command::default());
    let workload_flags = command.get_arguments().map(|flag| flag.get_id().clone());
    workload_flags
        .chain(SCENARIO_FLAGS.map(Into::into))
        .collect()
}

#[derive(clap::Args)]
pub struct Args {
    /// Prefill workers [default: 8, or from the seed of --workload random]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    prefill: Option<u32>,
    /// Decode workers [default: 1.5 for each prefill worker]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=15_000))]
    decode: Option<u32>,
    /// Elastic workers, which start as 40% prefill and 60% decode workers. With --find fleet, any
    /// number searches for an elastic fleet
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..=25_000), conflicts_with_all = ["prefill", "decode"])]
    workers: Option<u32>,
    /// Gateways [default: one for each zone, and at least 2 if a fault can target one]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=100))]
    gateways: Option<u32>,
    /// Scheduler replicas [default: one for each zone, and at least 3 if a fault can target one]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=9))]
    schedulers: Option<u32>,
    #[command(flatten)]
    locations: LocationOptions,
    /// The total link rate of a domain's workers, divided by the rate of its uplink [default: 8]
    #[arg(long, value_name = "RATIO")]
    oversubscription: Option<f64>,
    /// The rate of a zone's link, as a share of its workers' total link rate [default: 1%]
    #[arg(long, value_name = "SHARE", value_parser = parse_share)]
    zone_link_share: Option<f64>,
    /// Run one independent fleet in each domain, behind a load balancer that keeps each session in
    /// one domain
    #[arg(long, value_name = "ROUTING", conflicts_with_all = ["gateways", "schedulers", "gateway_zones", "has_single_role_domains"])]
    independent_domains: Option<DomainRouting>,
    /// One-way network latency
    #[arg(long, value_name = "TIME", default_value = "500us", value_parser = parse_duration)]
    latency: Duration,
    /// Extra delay of the workers' reports to the schedulers
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration)]
    report_delay: Duration,
    /// Each compute delay varies uniformly by up to this share, such as 10%
    #[arg(long, value_name = "SHARE", value_parser = parse_share)]
    jitter: Option<f64>,
    /// Share of the workers that compute at --straggler-speed
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = parse_share)]
    stragglers: f64,
    /// Speed of a straggler, as a share of the others'
    #[arg(long, value_name = "SHARE", default_value = "0.5", value_parser = parse_share)]
    straggler_speed: f64,
    /// The share of the sessions for each of --models, if it differs from that of the workers
    #[arg(long, value_name = "SHARE,...", value_delimiter = ',', value_parser = parse_share, requires = "models")]
    session_shares: Vec<f64>,
    /// Hold a deployment at a share of its model's new sessions, as `kvfleet traffic` does
    #[arg(long, value_name = "NAME@VERSION=SHARE", value_parser = parse_fixed_share)]
    fixed_share: Vec<(String, f64)>,
    /// Use real tokens and block bytes [default: only in fault runs of up to 100 workers, and with
    /// several block sizes]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    real_payloads: Option<bool>,
    /// Threads for one simulation. Each needs a core to itself, so pass 1 on a busy machine. The
    /// history does not depend on it [default: from the fleet's size and the cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=64))]
    threads: Option<u8>,
    #[command(flatten)]
    faults: FaultArgs,
    #[command(flatten)]
    runs: RunArgs,
    #[command(flatten)]
    sweep: sweep::SweepArgs,
    #[command(flatten)]
    objective: Objective,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Faults")]
struct FaultArgs {
    /// One fault, such as 30s:pause:decode-3:5s. Kinds: kill, kill-old-disk, kill-empty-disk,
    /// kill-damaged-disk, power-loss, pause, drain, partition, partition-outbound,
    /// partition-inbound, reset, corrupt, full-disk, damage-disk, partition-workers, unreachable,
    /// slow-link=2%, packet-loss=5%, slow-disk=5%, stalls=70ms/500ms, delete, decommission,
    /// lose-drive, slow-uplink=25%. TARGET is names, ranges (decode-0..4) or groups (workers, all, zone-1,
    /// domain-4) joined by +, or hot-holder [default duration: 10s]
    #[arg(long = "fault", value_name = "WHEN:KIND:TARGET[:DURATION]")]
    scripts: Vec<ScriptedFault>,
    /// Random faults of every kind, drawn from --seed, and then a healed phase
    #[arg(long = "faults", conflicts_with = "find")]
    has_random_faults: bool,
    /// Share of the workers that are killed and restarted each minute of the scored time
    #[arg(long, value_name = "SHARE", default_value = "0", value_parser = parse_share)]
    restarts_per_minute: f64,
    /// Check the promises on one generated scenario for each seed. The seed chooses the cluster,
    /// the workload and the faults. A single seed prints its scenario and report
    #[arg(long, value_name = "FIRST..END", value_parser = parse_seeds, conflicts_with_all = list_scenario_flags())]
    seeds: Option<Range<u64>>,
    /// Check only the promises of deletion, under restarts, partitions and old or empty disks on
    /// workers and schedulers
    #[arg(long, value_name = "FIRST..END", value_parser = parse_seeds, conflicts_with = "seeds", conflicts_with_all = list_scenario_flags())]
    deletion_seeds: Option<Range<u64>>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several runs")]
struct RunArgs {
    /// Run at each of these loads
    #[arg(long, value_name = "LOAD,...", value_delimiter = ',', conflicts_with_all = ["load", "rate", "trace", "find"])]
    loads: Vec<f64>,
    /// Run with each of these policies
    #[arg(
        long,
        value_name = "NAME,...",
        value_delimiter = ',',
        conflicts_with = "policy"
    )]
    policies: Vec<PolicyName>,
    /// Search for what meets the objective. Without --warm-up, runs warm up for 20 minutes, and
    /// other times count from then
    #[arg(long, value_name = "WHAT")]
    find: Option<SearchTarget>,
    /// Simulations at a time [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
}

impl RunArgs {
    fn get_run_count(&self) -> usize {
        self.loads.len().max(1) * self.policies.len().max(1)
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SearchTarget {
    /// The highest load, or speed of a trace
    Capacity,
    /// The fewest prefill and decode workers for --rate or --trace
    Fleet,
}

fn parse_fixed_share(text: &str) -> Result<(String, f64), String> {
    let (label, share) = text.rsplit_once('=').ok_or("expected NAME@VERSION=SHARE")?;
    Ok((label.to_owned(), parse_share(share)?))
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(
        !seeds.is_empty(),
        "the range is empty, because END is excluded"
    );
    Ok(seeds)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let threads = rayon::ThreadPoolBuilder::new()
        .num_threads(args.runs.jobs.unwrap_or(0))
        .build()?;
    if let Some(seeds) = args.faults.deletion_seeds {
        return threads.install(|| deletion::check_deletion_seeds(seeds));
    }
    threads.install(|| match args.faults.seeds.clone() {
        Some(seeds) if seeds.end - seeds.start == 1 => replay_seed(seeds.start, &args.report),
        Some(_) if args.report.has_output_files() => {
            bail!("--json, --html and --svg need a single seed, because a range has no report")
        }
        Some(seeds) => check_seeds(seeds),
        None if !args.sweep.compare.is_empty() => sweep::compare_results(&args.sweep.compare),
        None => match args.sweep.sweep_seeds.clone() {
            Some(seeds) => sweep::run_sweep(&args, seeds),
            None => run_scenarios(&args),
        },
    })
}

fn run_scenarios(args: &Args) -> anyhow::Result<()> {
    let scenarios = create_scenarios(args, args.workload.seed)?;
    let progress = ProgressBar::new_spinner().with_style(ProgressStyle::with_template(
        "{spinner} {pos} s simulated in {elapsed}",
    )?);
    let has_several_runs = scenarios.len() > 1 || args.runs.find.is_some();
    let run = |scenario: &Scenario| {
        let report = run_without_node_logs(|| run_simulation(scenario, &|| progress.inc(1)))?;
        if has_several_runs {
            let mut line = summarize_run(&report);
            let misses = args.objective.list_misses(&report);
            if args.runs.find.is_some() && !misses.is_empty() {
                line = format!("{line}; missed {}", misses.join("; "));
            }
            progress.suspend(|| eprintln!("{line}"));
        }
        Ok(report)
    };
    let search = Search {
        objective: &args.objective,
        run: &run,
        core_count: (rayon::current_num_threads() / scenarios.len()).max(1),
        thread_count: args.threads.map(usize::from),
    };
    let reports = scenarios.par_iter().map(|scenario| match args.runs.find {
        Some(SearchTarget::Capacity) => search.find_capacity(scenario),
        Some(SearchTarget::Fleet) => {
            let [prefill, decode] = estimate_busy_workers(scenario)?.map(f64::ceil);
            progress.suspend(|| {
                eprintln!("Estimate from the ceiling: about {prefill}+{decode} workers, before headroom. Simulating to confirm it.")
            });
            search.find_fleet(scenario)
        }
        None => run(scenario),
    });
    let reports = reports.collect::<anyhow::Result<Vec<_>>>()?;
    progress.finish_and_clear();
    match &reports[..] {
        [report] => args.report.write_report(report)?,
        reports => args.report.write_sweep(reports)?,
    }
    for (scenario, report) in scenarios.iter().zip(&reports) {
        if let Some(search) = &report.search {
            ensure!(
                search.answer.is_some(),
                "no candidate met the objective; the one with the most headroom was {}, which missed {}",
                summarize_run(report),
                args.objective.list_misses(report).join("; ")
            );
        }
        if args.faults.has_random_faults {
            run_without_node_logs(|| check_fault_run(scenario, report))?;
        }
    }
    reports.iter().try_for_each(Report::require_no_violations)
}

/// The nodes' own log lines carry no virtual time, so they appear only if RUST_LOG asks for them.
fn run_without_node_logs<T>(run: impl FnOnce() -> T) -> T {
    match std::env::var_os("RUST_LOG") {
        Some(_) => run(),
        None => tracing::subscriber::with_default(NoSubscriber::default(), run),
    }
}

fn summarize_run(report: &Report) -> String {
    let (plan, total) = (&report.plan, &report.total);
    format!(
        "{}, {} workers, {:.1} requests/s: {:.2}% good, p99 TTFT of completed requests {:.3} s",
        plan.policy,
        plan.fleet,
        report.offered_requests_per_second,
        total.good_share * 100.0,
        total.completed_ttft.p99.unwrap_or(f64::NAN),
    )
}

/// Returns one scenario for each pair of a policy and a load.
fn create_scenarios(args: &Args, seed: u64) -> anyhow::Result<Vec<Scenario>> {
    let base = create_base_scenario(args, seed)?;
    let RunArgs {
        loads, policies, ..
    } = &args.runs;
    let loads = if loads.is_empty() {
        &[base.workload.load][..]
    } else {
        loads
    };
    let policies = if policies.is_empty() {
        &[base.config.policy.name][..]
    } else {
        policies
    };
    let mut scenarios = Vec::new();
    for (&policy, &load) in policies
        .iter()
        .flat_map(|policy| loads.iter().map(move |load| (policy, load)))
    {
        ensure!(
            (0.0..=1e6).contains(&load),
            "--loads has {load}, but each must be from 0 to 1000000"
        );
        let mut scenario = base.clone();
        (scenario.config.policy.name, scenario.workload.load) = (policy, load);
        scenarios.push(scenario);
    }
    Ok(scenarios)
}

fn create_base_scenario(args: &Args, seed: u64) -> anyhow::Result<Scenario> {
    let FaultArgs {
        scripts,
        has_random_faults,
        restarts_per_minute,
        ..
    } = &args.faults;
    let is_fault_target = |role: &str| {
        let is_target = |script: &ScriptedFault| matches!(&script.target, FaultTarget::Nodes { names, .. } if names.iter().any(|name| name.starts_with(role)));
        *has_random_faults || scripts.iter().any(is_target)
    };
    let workload = WorkloadOptions {
        seed,
        ..args.workload.clone()
    };
    let drawn_fleet = workload
        .get_drawn_fleet()
        .filter(|_| args.prefill.is_none());
    let prefill_workers =
        drawn_fleet.map_or(args.prefill.unwrap_or(8), |fleet| fleet.prefill_workers);
    let decode_workers = args
        .decode
        .or(drawn_fleet.map(|fleet| fleet.decode_workers));
    let zone_count = args.locations.get_zone_count();
    let mut topology = Topology {
        schedulers: args.schedulers.unwrap_or(if is_fault_target("scheduler") {
            zone_count.max(3)
        } else {
            zone_count
        }),
        gateways: args.gateways.unwrap_or(if is_fault_target("gateway") {
            zone_count.max(2)
        } else {
            zone_count
        }),
        prefill_workers,
        decode_workers: decode_workers.unwrap_or((prefill_workers * 3).div_ceil(2)),
        elastic_workers: 0,
        locations: args.locations,
    };
    if let Some(worker_count) = args.workers {
        topology.set_fleet(FleetSize::from_elastic_workers(worker_count));
    }
    if args.independent_domains.is_some() {
        [topology.schedulers, topology.gateways] = [topology.get_domain_count() as u32; 2];
    }
    let mut config = args.config.load_config()?;
    config.worker.jitter = args.jitter.unwrap_or(config.worker.jitter);
    config
        .validate()
        .map_err(anyhow::Error::msg)
        .context("invalid --jitter")?;
    ensure!(
        args.straggler_speed >= 0.01,
        "--straggler-speed is {}, but must be at least 0.01",
        args.straggler_speed
    );
    let mut scenario = Scenario::new(config, workload, topology);
    let run_count = args.runs.get_run_count();
    let core_count =
        thread::available_parallelism()?.get() / run_count.min(rayon::current_num_threads());
    scenario.thread_count =
        (args.threads).map_or(choose_thread_count(topology, core_count), usize::from);
    let network = &mut scenario.network;
    (network.latency, network.report_delay) = (args.latency, args.report_delay);
    network.oversubscription = args.oversubscription.unwrap_or(network.oversubscription);
    network.zone_link_share = args.zone_link_share.unwrap_or(network.zone_link_share);
    scenario.domain_routing = args.independent_domains;
    scenario.straggler_share = args.stragglers;
    scenario.straggler_speed = args.straggler_speed;
    scenario.session_shares.clone_from(&args.session_shares);
    scenario.fixed_shares.clone_from(&args.fixed_share);
    scenario.faults = scripts.clone();
    scenario.restart_share_per_minute = *restarts_per_minute;
    if *has_random_faults {
        add_random_faults(&mut scenario)?;
    }
    let has_block_sizes = args
        .workload
        .deployments
        .models
        .iter()
        .any(|model| model.block_tokens.is_some());
    let is_small = topology.prefill_workers + topology.decode_workers <= MAX_REAL_PAYLOAD_WORKERS;
    scenario.has_real_payloads =
        (args.real_payloads).unwrap_or(has_block_sizes || is_small && !scenario.faults.is_empty());
    Ok(scenario)
}

fn replay_seed(seed: u64, report_options: &ReportOptions) -> anyhow::Result<()> {
    let scenario = generate_scenario(seed);
    println!("{scenario}");
    let report = run_without_node_logs(|| run_simulation(&scenario, &|| {}))?;
    report_options.write_report(&report)?;
    run_without_node_logs(|| check_fault_run(&scenario, &report))
}

fn check_seeds(seeds: Range<u64>) -> anyhow::Result<()> {
    let seed_count = seeds.end - seeds.start;
    let progress = ProgressBar::new(seed_count);
    let (fault_count, answer_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let check_seed = |seed: u64| {
        let scenario = generate_scenario(seed);
        fault_count.fetch_add(scenario.faults.len() as u64, Ordering::Relaxed);
        let run = move || {
            let report = run_simulation(&scenario, &|| {})?;
            check_fault_run(&scenario, &report).map(|()| report.check.verified_answer_count)
        };
        // The thread's name puts the seed in the message of a panic. A thread that is stuck in a
        // state machine is left to run until the process exits.
        let (sender, receiver) = mpsc::channel();
        thread::Builder::new()
            .name(format!("seed {seed}"))
            .spawn(move || sender.send(run_without_node_logs(run)))?;
        let verified_count = match receiver.recv_timeout(SEED_TIMEOUT) {
            Ok(result) => result?,
            Err(RecvTimeoutError::Timeout) => bail!("no result within {SEED_TIMEOUT:?}"),
            Err(RecvTimeoutError::Disconnected) => bail!("the simulation panicked"),
        };
        answer_count.fetch_add(verified_count, Ordering::Relaxed);
        anyhow::Ok(())
    };
    let is_failing = |&seed: &u64| {
        let result = check_seed(seed);
        progress.inc(1);
        let print_error = |error: &_| progress.suspend(|| println!("seed {seed}: {error:#}"));
        result.inspect_err(print_error).is_err()
    };
    let failed_count = seeds.into_par_iter().filter(is_failing).count() as u64;
    progress.finish_and_clear();
    println!(
        "{} of {seed_count} seeds passed, with {} faults and {} verified answers",
        seed_count - failed_count,
        fault_count.into_inner(),
        answer_count.into_inner()
    );
    ensure!(
        failed_count == 0,
        "{failed_count} seeds failed; `kvfleet simulate --seeds SEED` replays one"
    );
    Ok(())
}
