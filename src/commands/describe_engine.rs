//! `kvfleet describe-engine`: the config file of a cluster of engines like a running one.

use kvfleet_config::ConfigArgs;
use kvfleet_worker::driver::vllm::{VllmServer, derive_config};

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
    let defaults = derive_config(&VllmServer::new(&args.engine_url)?).await?;
    print!("{}", args.config.load_config_over(&defaults)?.to_toml()?);
    Ok(())
}
