//! `kvfleet up`: a local cluster that runs until SIGINT or SIGTERM.

use std::io::Write;
use std::time::{Duration, Instant};

use kvfleet_bench::DeploymentOptions;
use kvfleet_config::ConfigArgs;
use kvfleet_model::EngineKind;

use crate::cluster::{
    ClusterArgs, DEFAULT_STATE_DIRECTORY, LayoutOptions, LocalCluster, LocalEngines, Rollout,
};
use crate::log_output::write_log_line;
use crate::process::{ignore_hangup_signal, watch_shutdown_signals};

/// Also the least time between two restarts of a node that keeps exiting.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(250);
const ROSTER_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Restart a node or an engine that exits
    #[arg(long)]
    restart: bool,
    /// HTTP port of the first gateway. A free port replaces one that is in use
    #[arg(long, default_value_t = 8000)]
    port: u16,
    /// What computes the answers [default: simulated]
    #[arg(long, value_name = "KIND")]
    engine: Option<EngineKind>,
    /// With --engine vllm: the model's hub name or directory
    #[arg(
        long,
        value_name = "NAME",
        required_if_eq("engine", "vllm"),
        conflicts_with = "models"
    )]
    model: Option<String>,
    /// With --engine vllm: more flags for each `vllm serve`
    #[arg(last = true, value_name = "VLLM_FLAGS", requires = "model")]
    engine_flags: Vec<String>,
    #[command(flatten)]
    deployments: DeploymentOptions,
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    config: ConfigArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(mut args: Args) -> anyhow::Result<()> {
    anyhow::ensure!(
        args.model.is_none() || args.engine == Some(EngineKind::Vllm),
        "--model needs --engine vllm"
    );
    // Each real engine takes a GPU, or gigabytes and several cores.
    if args.model.is_some() {
        args.cluster
            .decode
            .get_or_insert(args.cluster.prefill.unwrap_or(1));
    }
    args.cluster
        .prefill
        .get_or_insert(if args.model.is_some() { 1 } else { 2 });
    let config = args.config.load_config()?;
    args.deployments
        .validate(&config, args.cluster.get_fleet(), false)?;
    args.cluster
        .state_dir
        .get_or_insert_with(|| DEFAULT_STATE_DIRECTORY.into());
    let shutdown = watch_shutdown_signals()?;
    // Nodes reload on SIGHUP, so an operator may send it to every kvfleet process.
    ignore_hangup_signal()?;
    let options = LayoutOptions {
        preferred_http_port: Some(args.port),
        deployments: args.deployments.clone(),
        ..Default::default()
    };
    let mut cluster = LocalCluster::prepare(&args.cluster, &config, options)?;
    let mut engines = LocalEngines::default();
    let result = shutdown
        .run_until_cancelled(supervise_cluster(&mut cluster, &mut engines, &args))
        .await;
    cluster.stop().await;
    engines.stop().await;
    result.unwrap_or(Ok(()))
}

async fn supervise_cluster(
    cluster: &mut LocalCluster,
    engines: &mut LocalEngines,
    args: &Args,
) -> anyhow::Result<()> {
    if let Some(model) = &args.model {
        let logs = cluster.get_state_directory().join("logs");
        write_log_line(format_args!(
            "starting vLLM with {model}; its logs are in {}",
            logs.display()
        ));
        let config = engines
            .start(cluster, model, &args.engine_flags, &args.config)
            .await?;
        cluster.replace_config(&config)?;
    }
    let mut volume_error = cluster.start_nodes().await?;
    if let Some(error) = &volume_error {
        write_log_line(format_args!(
            "{error:#}; until there is space, deletions get 503 and stored blocks are misses"
        ));
    }
    if let Err(error) = print_summary(cluster) {
        tracing::warn!(%error, "cannot write to standard output");
    }
    let (ready_at, mut rollout) = (
        Instant::now(),
        Rollout::new(&args.deployments, cluster, false),
    );
    let mut roster_polled_at = ready_at;
    loop {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        cluster.reload_admin_token();
        if volume_error.is_some() && cluster.finish_launch().await.is_ok() {
            volume_error = None;
            write_log_line("the schedulers have saved their logs, and accept deletions");
        }
        cluster.retry_manifest_update();
        rollout.advance(cluster, ready_at.elapsed()).await?;
        for (index, status) in cluster.collect_exits() {
            if rollout.is_replacing(cluster, index) {
                continue;
            }
            write_log_line(cluster.describe_exit(index, status));
            if args.restart {
                cluster.restart_node(index)?;
                write_log_line(format_args!(
                    "restarted {}",
                    cluster.get_manifest().processes[index].name
                ));
            }
        }
        if roster_polled_at.elapsed() >= ROSTER_POLL_INTERVAL {
            cluster.poll_roster().await;
            roster_polled_at = Instant::now();
        }
        for (index, message) in engines.collect_exits(cluster) {
            write_log_line(message);
            if args.restart {
                engines.restart_engine(cluster, index)?;
                write_log_line(format_args!(
                    "restarted {}",
                    cluster.get_manifest().engines[index].name
                ));
            }
        }
    }
}

fn print_summary(cluster: &LocalCluster) -> std::io::Result<()> {
    let mut output = std::io::stdout();
    let manifest = cluster.get_manifest();
    let fleet = manifest.get_fleet();
    let workers = match fleet.is_elastic {
        true => fleet.to_string(),
        false => format!(
            "{} prefill and {} decode",
            fleet.prefill_workers, fleet.decode_workers
        ),
    };
    writeln!(output, "ready: {workers} workers; Ctrl-C stops them")?;
    writeln!(output, "  model      {}", manifest.model.name)?;
    for url in &manifest.gateway_urls {
        writeln!(output, "  API        {url}/v1")?;
    }
    writeln!(output, "  live page  {}", manifest.processes[0].admin_url)?;
    writeln!(
        output,
        "  state      {}",
        cluster.get_state_directory().display()
    )
}
