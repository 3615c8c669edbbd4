//! `kvfleet describe-engine`: the config file of a cluster of engines like a running one.

use kvfleet_config::ConfigArgs;
use kvfleet_worker::driver::vllm::VllmServer;

use crate::cluster::load_engine_config;

#[derive(clap::Args)]
pub struct Args {
    /// An idle vLLM server with kvfleet's connector
    #[arg(long, value_name = "URL")]
    engine_url: String,
    #[command(flatten)]
    config: ConfigArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = load_engine_config(&VllmServer::new(&args.engine_url)?, &args.config).await?;
    print!("{}", config.to_toml()?);
    Ok(())
}
