//! `kvfleet delete-cache`.

use std::path::PathBuf;

use anyhow::ensure;
use kvfleet_client::{ClientOptions, CompletionClient};
use kvfleet_protocol::CONFIRM_ROSTER_ACTION;

use crate::cluster::{ClusterManifest, DEFAULT_STATE_DIRECTORY};

#[derive(clap::Args)]
pub struct Args {
    /// Delete only the blocks of requests with this cache_salt
    #[arg(long, value_name = "SALT")]
    cache_salt: Option<String>,
    /// API key of the tenant whose blocks to delete
    #[arg(
        long,
        value_name = "KEY",
        env = "KVFLEET_API_KEY",
        hide_env_values = true
    )]
    api_key: Option<String>,
    /// State directory of a cluster that `up` runs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_STATE_DIRECTORY)]
    state_dir: PathBuf,
    /// URLs of gateways, in place of --state-dir
    #[arg(
        long,
        value_name = "URL,...",
        value_delimiter = ',',
        conflicts_with = "state_dir"
    )]
    url: Vec<String>,
    /// PEM certificates to trust for https
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let gateway_urls = match args.url.is_empty() {
        true => ClusterManifest::read(&args.state_dir)?.gateway_urls,
        false => args.url,
    };
    let client = CompletionClient::new(&ClientOptions {
        api_key: args.api_key,
        ca_file: args.ca_file,
        ..ClientOptions::new(gateway_urls)
    })?;
    let deletion = client.delete_cache(args.cache_salt.as_deref()).await?;
    println!(
        "Workers that have deleted the blocks: {}",
        deletion.confirmed_worker_count
    );
    println!("Blocks erased: {}", deletion.erased_block_count);
    ensure!(
        deletion.unconfirmed_workers.is_empty(),
        "these workers have not confirmed, and will delete the blocks before they rejoin: {}",
        deletion.unconfirmed_workers.join(", ")
    );
    ensure!(
        deletion.unconfirmed_schedulers.is_empty(),
        "the deletion is durable, but these schedulers have not confirmed it: {}",
        deletion.unconfirmed_schedulers.join(", ")
    );
    ensure!(
        !deletion.is_roster_unconfirmed,
        "the roster is unconfirmed, so other workers may hold the blocks. {CONFIRM_ROSTER_ACTION}"
    );
    Ok(())
}
