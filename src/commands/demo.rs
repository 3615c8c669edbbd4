//! `kvfleet demo`: a short verified run on a small local cluster.

use std::time::Duration;

use kvfleet_bench::{ReportOptions, WorkloadOptions};
use kvfleet_config::ConfigArgs;

use super::bench::run_local;
use crate::cluster::ClusterArgs;
use crate::log_output::write_log_line;

const PREFILL_WORKER_COUNT: u32 = 4;
const ARRIVAL_TIME: Duration = Duration::from_secs(10);
/// A fleet this small has too little pooling for load 1.0.
const LOAD: f64 = 0.7;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    report: ReportOptions,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut config = args.config.load_config()?;
    // Answers of the rated length would stream for up to 40 s after the last arrival.
    config.model.mean_output_tokens = config.model.mean_output_tokens.min(100);
    let cluster = ClusterArgs {
        prefill: Some(PREFILL_WORKER_COUNT),
        ..ClusterArgs::default()
    };
    let workload = WorkloadOptions {
        load: LOAD,
        duration: Some(ARRIVAL_TIME),
        ..WorkloadOptions::default()
    };
    write_log_line(format_args!(
        "starting a local cluster, then sending {ARRIVAL_TIME:?} of long-document requests"
    ));
    run_local(&cluster, config, &workload, &args.report)
}
