//! `kvfleet status`.

use std::fmt::Write as _;
use std::io::Write as _;
use std::path::PathBuf;

use anyhow::bail;
use bytesize::ByteSize;
use clap::ValueEnum;
use comfy_table::{CellAlignment, Table, presets};
use futures::future::join_all;
use kvfleet_admin::AdminClient;
use kvfleet_protocol::{RequestId, Role};
use kvfleet_scheduler::status::{SchedulerStatus, TrafficSample, WorkerStatus};

use crate::cluster::{ClusterManifest, DEFAULT_STATE_DIRECTORY};

const DEFAULT_WORKER_ROWS: usize = 20;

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
    /// Print, as JSON, why the request with this x-request-id was placed or refused
    #[arg(long, value_name = "ID", conflicts_with_all = ["all", "json"])]
    request: Option<RequestId>,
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
    let text = match args.request {
        Some(request) => describe_request(&client, &urls, request).await?,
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

async fn describe_request(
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
    let mut text = format_schedulers(urls, &results);
    let gateway_names = status
        .gateway_names
        .iter()
        .map(|name| name.escape_debug().to_string());
    write!(
        text,
        "\n\nGateways: {}",
        gateway_names.collect::<Vec<_>>().join(", ")
    )?;
    let sample = status.history.last().copied().unwrap_or_default();
    write!(text, "\n{}", format_traffic(&sample))?;
    write!(text, "\n\n{}", format_roles(&status.workers))?;
    write!(text, "\n\n{}", format_workers(&status.workers, args.all))?;
    write!(text, "\n\n{}", format_hot_prefixes(status))?;
    Ok(text)
}

/// The first `text_column_count` columns are aligned left, and the figures after them right.
fn format_table<const N: usize>(
    header: [&str; N],
    text_column_count: usize,
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= text_column_count {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

fn format_ratio(ratio: f32) -> String {
    format!("{:.0}%", ratio * 100.0)
}

fn format_capacity(used_bytes: u64, capacity_bytes: u64) -> String {
    let [used, capacity] = [used_bytes, capacity_bytes].map(|bytes| ByteSize(bytes).display().si());
    format!("{used} / {capacity}")
}

fn format_schedulers(urls: &[String], results: &[anyhow::Result<SchedulerStatus>]) -> String {
    let rows = std::iter::zip(urls, results).map(|(url, result)| {
        let status = match result {
            Ok(status) => status,
            Err(error) => {
                let mut row = <[String; 6]>::default();
                (row[0], row[1]) = (url.clone(), format!("no status: {}", error.root_cause()));
                return row;
            }
        };
        let overview = status.overview;
        let state = match (overview.is_ready, overview.is_index_complete) {
            (false, _) => "not ready",
            (true, false) => "index catching up",
            (true, true) => "ready",
        };
        [
            url.clone(),
            state.to_owned(),
            status
                .policy
                .to_possible_value()
                .map(|value| value.get_name().to_owned())
                .unwrap_or_default(),
            (overview.prefill_workers.active + overview.decode_workers.active).to_string(),
            overview.index.block_count.to_string(),
            overview.booking_count.to_string(),
        ]
    });
    format_table(
        [
            "SCHEDULER",
            "STATE",
            "POLICY",
            "WORKERS",
            "INDEXED BLOCKS",
            "BOOKINGS",
        ],
        3,
        rows,
    )
}

fn format_traffic(sample: &TrafficSample) -> String {
    let format_seconds = |seconds: Option<f32>| {
        seconds.map_or("-".to_owned(), |seconds| format!("{:.0} ms", seconds * 1e3))
    };
    let [hit_ratio, ssd_hit_ratio] = [sample.hit_ratio, sample.ssd_hit_ratio]
        .map(|ratio| ratio.map_or("-".to_owned(), format_ratio));
    format!(
        "Requests/s: {:.1} good, {:.1} slow, {:.1} refused, {:.1} failed\n\
         Time to first token: p50 {}, p99 {}\n\
         Token hit ratio: {hit_ratio} ({ssd_hit_ratio} from SSD)",
        sample.good_rate,
        sample.completed_rate - sample.good_rate,
        sample.refused_rate,
        sample.failed_rate,
        format_seconds(sample.first_token_p50_seconds),
        format_seconds(sample.first_token_p99_seconds),
    )
}

fn format_roles(workers: &[WorkerStatus]) -> String {
    let rows = [Role::Prefill, Role::Decode].map(|role| {
        let members = || workers.iter().filter(move |worker| worker.role == role);
        let usages: Vec<_> = members()
            .filter(|worker| worker.condition.is_available())
            .map(|worker| worker.usage)
            .collect();
        let load_sum: f32 = usages.iter().map(|usage| usage.load_ratio).sum();
        let link_ratios = usages
            .iter()
            .map(|usage| usage.egress_ratio.max(usage.ingress_ratio));
        [
            role.as_str().to_owned(),
            format!("{} / {}", usages.len(), members().count()),
            format_ratio(load_sum / usages.len().max(1) as f32),
            format_ratio(link_ratios.fold(0.0, f32::max)),
            format_capacity(
                usages.iter().map(|usage| usage.dram_used_bytes).sum(),
                usages.iter().map(|usage| usage.dram_capacity_bytes).sum(),
            ),
            format_capacity(
                usages.iter().map(|usage| usage.ssd_used_bytes).sum(),
                usages.iter().map(|usage| usage.ssd_capacity_bytes).sum(),
            ),
        ]
    });
    format_table(
        [
            "ROLE",
            "AVAILABLE",
            "MEAN LOAD",
            "BUSIEST LINK",
            "DRAM",
            "SSD",
        ],
        1,
        rows,
    )
}

fn format_workers(workers: &[WorkerStatus], is_all: bool) -> String {
    let mut listed: Vec<_> = workers.iter().collect();
    if !is_all {
        listed.sort_by(|left, right| {
            (left
                .condition
                .is_available()
                .cmp(&right.condition.is_available()))
            .then(right.usage.load_ratio.total_cmp(&left.usage.load_ratio))
        });
        listed.truncate(DEFAULT_WORKER_ROWS);
    }
    listed.sort_by_key(|worker| (worker.role, worker.name.len(), &worker.name));
    let rows = listed.iter().map(|worker| {
        let usage = worker.usage;
        [
            worker.name.escape_debug().to_string(),
            worker.address.to_string(),
            format!("{:?}", worker.condition).to_lowercase(),
            format_ratio(usage.load_ratio),
            format_ratio(usage.egress_ratio),
            format_ratio(usage.ingress_ratio),
            format_capacity(usage.dram_used_bytes, usage.dram_capacity_bytes),
            format_capacity(usage.ssd_used_bytes, usage.ssd_capacity_bytes),
        ]
    });
    let header = [
        "WORKER", "ADDRESS", "STATE", "LOAD", "LINK OUT", "LINK IN", "DRAM", "SSD",
    ];
    let table = format_table(header, 3, rows);
    match workers.len() - listed.len() {
        0 => table,
        omitted_count => format!("{table}\n{omitted_count} more; --all lists them"),
    }
}

fn format_hot_prefixes(status: &SchedulerStatus) -> String {
    if status.hot_prefixes.is_empty() {
        return "Hot prefixes: none".to_owned();
    }
    let rows = status.hot_prefixes.iter().map(|prefix| {
        [
            prefix.id.clone(),
            prefix.token_count.to_string(),
            format_ratio(prefix.request_ratio),
            prefix.dram_replica_count.to_string(),
            prefix
                .target_replica_count
                .map_or("-".to_owned(), |count| count.to_string()),
            prefix.ssd_replica_count.to_string(),
        ]
    });
    format_table(
        [
            "HOT PREFIX",
            "TOKENS",
            "REQUESTS",
            "DRAM REPLICAS",
            "TARGET",
            "SSD REPLICAS",
        ],
        1,
        rows,
    )
}
