//! `kvfleet status`.

mod tables;

use std::io::Write as _;
use std::path::PathBuf;

use anyhow::{anyhow, bail};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use kvfleet_admin::AdminClient;
use kvfleet_protocol::{RequestId, Role};
use kvfleet_scheduler::status::SchedulerStatus;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::cluster::{ClusterManifest, DEFAULT_STATE_DIRECTORY};

#[derive(clap::Args)]
pub struct Args {
    /// State directory of a cluster that `up` runs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_STATE_DIRECTORY)]
    state_dir: PathBuf,
    /// Admin URLs of schedulers, in rank order, in place of --state-dir
    #[arg(
        long,
        value_name = "URL,...",
        value_delimiter = ',',
        conflicts_with = "state_dir"
    )]
    url: Vec<String>,
    /// The cluster's security.admin_token
    #[arg(
        long,
        value_name = "TOKEN",
        env = "KVFLEET_ADMIN_TOKEN",
        hide_env_values = true
    )]
    admin_token: Option<String>,
    /// List every worker, not only the unavailable and the busiest
    #[arg(long)]
    all: bool,
    /// Print the status as JSON
    #[arg(long)]
    json: bool,
    /// Say what happened to the request with this id: the answer's, the gateway's x-request-id or
    /// the caller's. With --json, print each scheduler's decisions about one of the first two
    #[arg(long, value_name = "ID", conflicts_with = "all")]
    request: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let urls = if args.url.is_empty() {
        let manifest = ClusterManifest::read(&args.state_dir)?;
        let schedulers = manifest.get_processes(Role::Scheduler);
        schedulers
            .map(|process| process.admin_url.clone())
            .collect()
    } else {
        args.url.clone()
    };
    let client = AdminClient::new(args.admin_token.clone());
    let text = match &args.request {
        Some(id) if args.json => {
            let request = id.parse().map_err(|_| {
                anyhow!("--request {id:?} is not an id from a gateway, which --json requires")
            })?;
            list_decisions(&client, &urls, request).await?
        }
        Some(id) => describe_request(&client, &urls, id).await?,
        None => describe_cluster(&client, &urls, &args).await?,
    };
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Asks every scheduler for `path`, and fails unless one answers.
async fn query_schedulers<T: serde::de::DeserializeOwned>(
    client: &AdminClient,
    urls: &[String],
    path: &str,
) -> anyhow::Result<Vec<anyhow::Result<T>>> {
    let results = join_all(urls.iter().map(|url| client.get_json(url, path))).await;
    if results.iter().all(Result::is_err) {
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        bail!(
            errors
                .map(|error| format!("{error:#}"))
                .collect::<Vec<_>>()
                .join("\n")
        );
    }
    Ok(results)
}

/// Any scheduler asks the others, so the first answer suffices.
async fn describe_request(
    client: &AdminClient,
    urls: &[String],
    id: &str,
) -> anyhow::Result<String> {
    let path = format!("/lookup/{}", utf8_percent_encode(id, NON_ALPHANUMERIC));
    let queries = urls.iter().map(|url| Box::pin(client.get_text(url, &path)));
    let mut errors = Vec::new();
    let mut results: FuturesUnordered<_> = queries.collect();
    while let Some(result) = results.next().await {
        match result {
            Ok(text) => {
                return Ok(text
                    .lines()
                    .map(tables::escape_controls)
                    .collect::<Vec<_>>()
                    .join("\n"));
            }
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    bail!(errors.join("\n"))
}

async fn list_decisions(
    client: &AdminClient,
    urls: &[String],
    request: RequestId,
) -> anyhow::Result<String> {
    let results = query_schedulers(client, urls, &format!("/requests/{request}")).await?;
    let decisions: serde_json::Map<_, _> = std::iter::zip(urls, results)
        .filter_map(|(url, result)| Some((url.clone(), result.ok()?)))
        .collect();
    Ok(serde_json::to_string_pretty(&decisions)?)
}

async fn describe_cluster(
    client: &AdminClient,
    urls: &[String],
    args: &Args,
) -> anyhow::Result<String> {
    let results = query_schedulers::<SchedulerStatus>(client, urls, "/status").await?;
    let status = (results.iter().flatten())
        .min_by_key(|status| {
            (
                !status.overview.is_index_complete,
                !status.overview.is_ready,
            )
        })
        .expect("one scheduler answered");
    if args.json {
        return Ok(serde_json::to_string_pretty(status)?);
    }
    Ok(tables::format_status(status, urls, &results, args.all))
}
