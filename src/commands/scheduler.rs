//! `kvfleet scheduler`.

use kvfleet_config::{ConfigArgs, NodeOptions};

use crate::process::watch_shutdown_signals;

/// Enough to decode the reports of 10,000 workers.
const MAX_IO_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load_config()?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((core_count / 2).clamp(1, MAX_IO_THREADS))
        .enable_all()
        .build()?;
    runtime.block_on(async {
        kvfleet_scheduler::run_scheduler(config, args.node, watch_shutdown_signals()?).await
    })
}
