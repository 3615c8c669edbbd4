//! `kvfleet scheduler`.

use std::path::PathBuf;

use kvfleet_config::{ConfigArgs, NodeOptions};
use kvfleet_transport::retain_blocking_thread;

use crate::allocator::keep_freed_memory;
use crate::process::watch_shutdown_signals;
use crate::reload::reload_on_hangup;

#[derive(clap::Args)]
pub struct Args {
    /// Directory of the deletion log [default: none, so DELETE /v1/cache gets a 503]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load_config()?;
    keep_freed_memory();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    retain_blocking_thread(runtime.handle());
    let result = runtime.block_on(async {
        reload_on_hangup(&args.config, &config, &args.node)?;
        let shutdown = watch_shutdown_signals()?;
        kvfleet_scheduler::run_scheduler(config, args.node, args.data_dir, shutdown).await
    });
    // A hung resolver must not delay the exit.
    runtime.shutdown_background();
    result
}
