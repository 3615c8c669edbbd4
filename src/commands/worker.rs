//! `kvfleet worker`.

use kvfleet_config::{ConfigArgs, NodeOptions};
use kvfleet_model::EngineKind;
use kvfleet_transport::retain_blocking_thread;
use kvfleet_worker::driver::vllm::{VllmServer, run_vllm_worker};
use kvfleet_worker::driver::{DriverOptions, run_worker};

use crate::allocator::{collect_heap_periodically, wipe_freed_memory};
use crate::process::watch_shutdown_signals;
use crate::reload::reload_on_hangup;

#[derive(clap::Args)]
pub struct Args {
    /// What computes the answers [default: model.engine]
    #[arg(long, value_name = "KIND")]
    engine: Option<EngineKind>,
    /// With --engine vllm: the server on this machine that only this worker uses
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:8001")]
    engine_url: String,
    #[command(flatten)]
    worker: DriverOptions,
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    config: ConfigArgs,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.worker.describe_deployment = Some(kvfleet_gateway::describe_deployment);
    let config = args.config.load_config()?;
    wipe_freed_memory();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    retain_blocking_thread(runtime.handle());
    runtime.spawn(collect_heap_periodically());
    let result = runtime.block_on(async {
        reload_on_hangup(&args.config, &config, &args.node)?;
        let shutdown = watch_shutdown_signals()?;
        match args.engine.unwrap_or(config.model.engine) {
            EngineKind::Simulated => run_worker(config, args.node, args.worker, shutdown).await,
            EngineKind::Vllm => {
                let server = VllmServer::new(&args.engine_url)?;
                run_vllm_worker(config, args.node, args.worker, server, shutdown).await
            }
        }
    });
    // A hung disk or resolver must not delay the exit.
    runtime.shutdown_background();
    result
}
