//! Runs for many workload seeds, and their comparison.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use indicatif::ProgressBar;
use kvfleet_bench::{Comparison, RunSummary, Shard, WorkloadOptions, read_run_summaries};
use kvfleet_config::Config;
use kvfleet_sim::{Scenario, run_simulation};
use rayon::prelude::*;
use serde_json::{Value, json};

use super::{Args, create_scenarios, parse_seeds, run_without_node_logs};

#[derive(clap::Args)]
#[command(next_help_heading = "Comparing policies")]
pub(super) struct SweepArgs {
    /// Run --loads and --policies with each of these values of --seed, and print where kvfleet
    /// misses a criterion or a baseline wins
    #[arg(long, value_name = "FIRST..END", value_parser = parse_seeds,
        conflicts_with_all = ["seed", "seeds", "find", "rate", "json", "html", "svg"])]
    pub sweep_seeds: Option<Range<u64>>,
    /// Write one JSON line for each run, as it ends
    #[arg(long, value_name = "FILE", requires = "sweep_seeds")]
    results: Option<PathBuf>,
    /// Take the baselines' runs from these --results files, where the conditions are equal
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "sweep_seeds")]
    reuse: Vec<PathBuf>,
    /// Do only this part of the runs, to share a sweep among machines
    #[arg(long, value_name = "INDEX/COUNT", requires = "results")]
    shard: Option<Shard>,
    /// Run nothing: compare the runs of these --results files. A later line replaces an earlier
    /// one of the same run
    #[arg(long, value_name = "FILE", num_args = 1.., exclusive = true)]
    pub compare: Vec<PathBuf>,
}

pub(super) fn compare_results(paths: &[PathBuf]) -> anyhow::Result<()> {
    println!("{}", Comparison::new(read_run_summaries(paths)?));
    Ok(())
}

/// Returns the settings that affect every policy, besides the workload's name, its seed and its
/// load. Other sections of the configuration are left out, so that tuning them keeps the baselines'
/// runs, and so are default values, so that a new setting does too.
fn describe_conditions(args: &Args, scenario: &Scenario) -> String {
    let collect_settings = |scenario: &Scenario| {
        let Scenario {
            config,
            network,
            topology,
            ..
        } = scenario;
        let sections = [
            json!(scenario.workload),
            json!(config.model),
            json!(config.hardware),
            json!({
                "latency": network.latency.as_secs_f64(),
                "report_delay": network.report_delay.as_secs_f64(),
                "zones": topology.locations.zones,
                "domain_size": topology.locations.domain_size,
                "single_role_domains": topology.locations.has_single_role_domains,
                "gateway_zones": topology.locations.gateway_zones,
                "independent_domains": scenario.domain_routing.map(|routing| format!("{routing:?}")),
                "oversubscription": network.oversubscription,
                "zone_link_share": network.zone_link_share,
                "stream_interval": config.worker.stream_interval.as_secs_f64(),
                "jitter": config.worker.jitter,
                "stragglers": [scenario.straggler_share, scenario.straggler_speed * scenario.straggler_share.ceil()],
                "restarts": scenario.restart_share_per_minute,
                "faults": scenario.faults.iter().map(ToString::to_string).collect::<Vec<_>>(),
            }),
        ];
        let sections = sections
            .into_iter()
            .filter_map(|section| section.as_object().cloned());
        sections.flatten().collect::<Vec<_>>()
    };
    let default_scenario = Scenario::new(
        Config::default(),
        WorkloadOptions::default(),
        scenario.topology,
    );
    let defaults = collect_settings(&default_scenario);
    let counts = [
        ("prefill", args.prefill),
        ("decode", args.decode),
        ("workers", args.workers),
        ("gateways", args.gateways),
        ("schedulers", args.schedulers),
    ];
    let counts =
        (counts.into_iter()).filter_map(|(name, count)| Some((name.to_owned(), json!(count?))));
    let settings = (collect_settings(scenario).into_iter())
        .filter(|setting| !defaults.contains(setting))
        .filter(|(name, _)| !["seed", "load", "speed"].contains(&name.as_str()));
    Value::Object(settings.chain(counts).collect()).to_string()
}

fn get_load(scenario: &Scenario) -> f64 {
    match scenario.workload.trace {
        Some(_) => scenario.workload.speed,
        None => scenario.workload.load,
    }
}

pub(super) fn run_sweep(args: &Args, seeds: Range<u64>) -> anyhow::Result<()> {
    let SweepArgs {
        results,
        reuse,
        shard,
        ..
    } = &args.sweep;
    let baselines: HashMap<_, _> = (read_run_summaries(reuse)?.into_iter())
        .filter(RunSummary::is_baseline)
        .map(|run| {
            (
                (
                    run.conditions.clone(),
                    run.seed,
                    run.load.to_bits(),
                    run.policy.clone(),
                ),
                run,
            )
        })
        .collect();
    let results_file = (results.as_ref())
        .map(|path| File::create(path).with_context(|| format!("cannot create {}", path.display())))
        .transpose()?
        .map(std::sync::Mutex::new);
    let shard = shard.unwrap_or(Shard::WHOLE);
    let runs_per_seed = args.runs.get_run_count();
    let run_count = (seeds.end - seeds.start).saturating_mul(runs_per_seed as u64);
    ensure!(
        run_count <= 1_000_000,
        "the sweep has {run_count} runs, but the limit is 1000000"
    );
    // A seed's runs take similar times, so they go to different shards.
    let runs: Vec<(u64, usize)> = seeds
        .flat_map(|seed| (0..runs_per_seed).map(move |index| (seed, index)))
        .zip(0_u64..)
        .filter(|(_, number)| (number + number / shard.count) % shard.count == shard.index)
        .map(|(run, _)| run)
        .collect();
    let progress = ProgressBar::new(runs.len() as u64);
    let summarize_run = |(seed, index): (u64, usize)| {
        let mut scenario = create_scenarios(args, seed)?.swap_remove(index);
        scenario.thread_count = args.threads.map_or(1, usize::from);
        let (conditions, load) = (describe_conditions(args, &scenario), get_load(&scenario));
        let policy = scenario.config.policy.name.to_possible_value();
        let policy = policy
            .context("the policy has no name")?
            .get_name()
            .to_owned();
        let summary = match baselines.get(&(conditions.clone(), seed, load.to_bits(), policy)) {
            Some(summary) => summary.clone(),
            None => {
                let started_at = Instant::now();
                let mut report = run_without_node_logs(|| run_simulation(&scenario, &|| {}))?;
                let seconds = started_at.elapsed().as_secs_f64();
                report.figures.insert("wall_seconds".to_owned(), seconds);
                RunSummary::new(&report, load, conditions)
            }
        };
        if let Some(file) = &results_file {
            let line = serde_json::to_string(&summary)? + "\n";
            let mut file = file.lock().expect("no writer panics");
            file.write_all(line.as_bytes())
                .context("cannot write --results")?;
        }
        progress.inc(1);
        anyhow::Ok(summary)
    };
    let summaries = (runs.into_iter().par_bridge())
        .map(|run| summarize_run(run).with_context(|| format!("seed {}", run.0)))
        .collect::<anyhow::Result<Vec<_>>>()?;
    progress.finish_and_clear();
    let broken_count = summaries
        .iter()
        .filter(|run| run.violation_count > 0)
        .count();
    println!("{}", Comparison::new(summaries));
    ensure!(broken_count == 0, "{broken_count} runs have violations");
    Ok(())
}
