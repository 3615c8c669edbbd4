//! `kvfleet gateway`.

use std::net::SocketAddr;

use kvfleet_config::{ConfigArgs, NodeOptions};
use kvfleet_transport::retain_blocking_thread;

use crate::allocator::commit_arenas_on_demand;
use crate::process::watch_shutdown_signals;
use crate::purge::start_purge_thread;
use crate::reload::reload_on_hangup;

#[derive(clap::Args)]
pub struct Args {
    /// Address of the HTTP API. Beyond loopback it requires TLS and API keys
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8000")]
    http_listen: SocketAddr,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load_config()?;
    start_purge_thread();
    commit_arenas_on_demand();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    retain_blocking_thread(runtime.handle());
    let result = runtime.block_on(async {
        reload_on_hangup(&args.config, &config, &args.node)?;
        kvfleet_gateway::run_gateway(
            config,
            args.node,
            args.http_listen,
            watch_shutdown_signals()?,
        )
        .await
    });
    // A hung resolver must not delay the exit.
    runtime.shutdown_background();
    result
}
