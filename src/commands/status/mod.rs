//! `kvfleet status`.

mod tables;

use std::io::Write as _;

use anyhow::{anyhow, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use http::Method;
use kvfleet_protocol::RequestId;
use kvfleet_scheduler::status::SchedulerStatus;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::scheduler_target::{SchedulerTarget, Schedulers};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: SchedulerTarget,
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
    let schedulers = args.target.connect()?;
    let text = match &args.request {
        // Only gateways know the request of a stored response.
        Some(id) if args.json && id.starts_with("resp_") && id.parse::<RequestId>().is_err() => {
            let text = describe_request(&schedulers, id).await?;
            let first_request = (text.lines().rev()).find_map(|line| line.strip_prefix("Request "));
            list_decisions(&schedulers, first_request.unwrap_or_default().parse()?).await?
        }
        Some(id) if args.json => {
            let request = id.parse().map_err(|_| {
                anyhow!("--request {id:?} is not an id from a gateway, which --json requires")
            })?;
            list_decisions(&schedulers, request).await?
        }
        Some(id) => describe_request(&schedulers, id).await?,
        None => describe_cluster(&schedulers, &args).await?,
    };
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Any scheduler asks the others, so the first answer suffices.
async fn describe_request(schedulers: &Schedulers, id: &str) -> anyhow::Result<String> {
    let path = format!("/lookup/{}", utf8_percent_encode(id, NON_ALPHANUMERIC));
    let Schedulers { urls, client, .. } = schedulers;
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

async fn list_decisions(schedulers: &Schedulers, request: RequestId) -> anyhow::Result<String> {
    let results = schedulers
        .query(Method::GET, &format!("/requests/{request}"))
        .await?;
    let decisions: serde_json::Map<_, _> = std::iter::zip(&schedulers.urls, results)
        .filter_map(|(url, result)| Some((url.clone(), result.ok()?)))
        .collect();
    Ok(serde_json::to_string_pretty(&decisions)?)
}

async fn describe_cluster(schedulers: &Schedulers, args: &Args) -> anyhow::Result<String> {
    let results = schedulers
        .query::<SchedulerStatus>(Method::GET, "/status")
        .await?;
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
    Ok(tables::format_status(
        status,
        &schedulers.urls,
        &results,
        args.all,
    ))
}
