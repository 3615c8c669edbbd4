//! `kvfleet scheduler`.

use kvfleet_config::{ConfigArgs, NodeOptions};

use crate::allocator::keep_freed_memory;
use crate::process::watch_shutdown_signals;
use crate::reload::reload_on_hangup;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    config: ConfigArgs,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load_config()?;
    keep_freed_memory();
    reload_on_hangup(&args.config, &config, &args.node)?;
    kvfleet_scheduler::run_scheduler(config, args.node, watch_shutdown_signals()?).await
}
