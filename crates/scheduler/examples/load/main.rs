//! Loads one `kvfleet scheduler` process with synthetic workers and gateways over loopback TCP.
//!
//! It measures plan latency while the index fills, in steady state, with a backlog of interrupted answers,
//! while 100 workers are lost at once, and while every worker resyncs. Memory and CPU figures need Linux.
//!
//! ```sh
//! cargo build --release
//! cargo run --release -p kvfleet-scheduler --example load -- --workers 10000 --rate 30000
//! ```

mod backlog;
mod documents;
mod gateway;
mod worker;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use backlog::ResumptionMode;
use clap::Parser;
use gateway::{FakeGateway, PLAN_TIMEOUT, Samples, Workload};
use kvfleet_admin::AdminClient;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::{Location, NodeInfo, Role};
use kvfleet_transport::{Connection, Connector, HandshakeRequest};
use rustc_hash::FxHashMap;
use worker::{FakeWorker, Inbox};

const THREAD_NAMES: [&str; 4] = ["decisions", "planner", "gateways", "relay"];
const GATEWAY_COUNT: usize = 4;
/// The rated requests per second of one default worker.
const RATED_WORKER_RATE: f64 = 3.0;
const LOST_WORKER_COUNT: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Args {
    /// The kvfleet binary
    #[arg(long, default_value = "target/release/kvfleet")]
    kvfleet: PathBuf,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(200..=20_000))]
    workers: u16,
    /// Divide the workers into domains of this size, in three zones. That of --workers gives a flat fleet
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(1..))]
    domain_size: u16,
    /// New requests per second. Above 3 for each worker, the workers become faster to match
    #[arg(long, default_value_t = 3000.0)]
    rate: f64,
    /// Stored or removed chains of 117 blocks per second
    #[arg(long, default_value_t = 100_000.0)]
    event_rate: f64,
    /// Like real workers, these report less often if the scheduler asks for it
    #[arg(long, default_value_t = 50)]
    report_interval_ms: u64,
    /// Blocks in the index
    #[arg(long, default_value_t = 246_000_000)]
    blocks: u64,
    /// The time of the warm-up, of the steady phase and of the backlog
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Of the arrival times and documents
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// Store each follow-up's block as an extent of its own, the worst case for memory
    #[arg(long)]
    scatter_follow_ups: bool,
    /// After the steady phase, keep this many interrupted answers waiting for a plan
    #[arg(long, default_value_t = 0)]
    backlog: usize,
    /// How the gateways send the plan requests of those answers
    #[arg(long, value_enum, default_value_t = ResumptionMode::Paced)]
    resumptions: ResumptionMode,
    /// Stop after the steady phase and the backlog
    #[arg(long)]
    no_faults: bool,
    /// Further flags for `kvfleet scheduler`
    #[arg(last = true)]
    scheduler_flags: Vec<String>,
}

/// The scheduler process, and what the gateways have measured of it.
struct Target {
    process: tokio::process::Child,
    address: SocketAddr,
    admin_url: String,
    client: AdminClient,
    samples: Arc<Mutex<Samples>>,
}

type Metrics = BTreeMap<String, f64>;

impl Target {
    fn start(args: &Args) -> Result<Self> {
        let [address, admin_address] = [(); 2]
            .map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap())
            .map(|listener| listener.local_addr().unwrap());
        let process = tokio::process::Command::new(&args.kvfleet)
            .args(["scheduler", "--listen", &address.to_string()])
            .args(["--admin-listen", &admin_address.to_string()])
            .args(&args.scheduler_flags)
            .env("RUST_LOG", "warn")
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run --kvfleet {}", args.kvfleet.display()))?;
        Ok(Self {
            process,
            address,
            admin_url: format!("http://{admin_address}"),
            client: AdminClient::new(None),
            samples: Arc::default(),
        })
    }

    /// The node's address only names it: nothing listens there.
    async fn connect(
        &self,
        role: Role,
        port: u16,
        location: Location,
    ) -> Result<(NodeInfo, Connection)> {
        let id = SocketAddr::from(([127, 0, 0, 2], port)).into();
        let node = NodeInfo {
            id,
            role,
            name: format!("{}-{port}", role.as_str()),
            incarnation: 1,
            location,
            deployment: Default::default(),
        };
        let handshake = HandshakeRequest::Control {
            node: node.clone(),
            model: (&ModelConfig::default()).into(),
        };
        let mut connection = Connector::for_pool_client(None)?
            .connect(self.address, &handshake)
            .await?;
        connection.read_handshake_response().await?;
        connection.queue_frame(&())?;
        connection.flush().await?;
        Ok((node, connection))
    }

    async fn read_metrics(&self) -> Result<Metrics> {
        let text = self.client.get_text(&self.admin_url, "/metrics").await?;
        let series = text
            .lines()
            .filter_map(|line| line.strip_prefix("kvfleet_scheduler_")?.rsplit_once(' '));
        series
            .map(|(name, value)| Ok((name.to_owned(), value.parse()?)))
            .collect()
    }

    async fn wait_until(&self, condition: &str, is_met: impl Fn(&Metrics) -> bool) -> Result<()> {
        let started_at = Instant::now();
        while !self
            .read_metrics()
            .await
            .is_ok_and(|metrics| is_met(&metrics))
        {
            ensure!(
                started_at.elapsed() < WAIT_TIMEOUT,
                "timeout while waiting until {condition}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn get_process_directory(&self) -> PathBuf {
        format!("/proc/{}", self.process.id().unwrap_or_default()).into()
    }

    fn read_memory_bytes(&self, field: &str) -> Result<f64> {
        let status = std::fs::read_to_string(self.get_process_directory().join("status"))?;
        let line = status
            .lines()
            .find(|line| line.starts_with(field))
            .context("no memory field")?;
        Ok(line
            .split_whitespace()
            .nth(1)
            .context("no memory value")?
            .parse::<f64>()?
            * 1024.0)
    }

    /// Returns the CPU seconds of each of `THREAD_NAMES`, and of the other threads.
    fn read_cpu_seconds(&self) -> Result<[f64; 5]> {
        let mut seconds = [0.0; 5];
        for task in std::fs::read_dir(self.get_process_directory().join("task"))? {
            let path = task?.path();
            let name = std::fs::read_to_string(path.join("comm"))?;
            let group = THREAD_NAMES.iter().position(|&group| group == name.trim());
            let statistics = std::fs::read_to_string(path.join("schedstat"))?;
            let nanoseconds = statistics.split(' ').next().context("no CPU time")?;
            seconds[group.unwrap_or(THREAD_NAMES.len())] += nanoseconds.parse::<f64>()? * 1e-9;
        }
        Ok(seconds)
    }

    /// Prints what happened while `phase` ran.
    async fn measure_phase(
        &self,
        name: &str,
        phase: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (before, cpu_before) = (self.read_metrics().await?, self.read_cpu_seconds()?);
        *self.samples.lock().unwrap() = Samples::default();
        let started_at = Instant::now();
        phase.await?;
        let seconds = started_at.elapsed().as_secs_f64();
        let Samples {
            mut latencies,
            refusal_count,
            saturation_count,
            admission_count,
            late_count,
            resumption_count,
            resumed_count,
            resumption_timeout_count,
        } = std::mem::take(&mut *self.samples.lock().unwrap());
        let (after, cpu_after) = (self.read_metrics().await?, self.read_cpu_seconds()?);
        ensure!(!latencies.is_empty(), "the scheduler answered no request");
        latencies.sort_unstable();
        let get_increase = |name: &str| after[name] - before[name];
        let get_latency =
            |quantile: f64| latencies[((latencies.len() - 1) as f64 * quantile) as usize];
        let describe_histogram = |histogram: &str| {
            let prefix = format!("{histogram}_duration_seconds");
            let count = get_increase(&format!("{prefix}_count"));
            let find_limit = |quantile: f64| {
                let limits = after.keys().filter_map(|name| {
                    let limit = name.strip_prefix(&format!("{prefix}_bucket{{le=\""))?;
                    let limit: f64 = limit.strip_suffix("\"}")?.parse().ok()?;
                    (get_increase(name) >= quantile * count).then_some(limit * 1e6)
                });
                limits.fold(f64::INFINITY, f64::min)
            };
            let [p50, p90, p99, maximum] = [0.5, 0.9, 0.99, 1.0].map(find_limit);
            let mean = get_increase(&format!("{prefix}_sum")) / count * 1e6;
            format!(
                "{histogram}, us: mean {mean:.1}, p50 <= {p50:.0}, p90 <= {p90:.0}, p99 <= {p99:.0}, maximum <= {maximum:.0}"
            )
        };
        println!(
            "{name} ({seconds:.1} s)\n  \
             per second: {:.0} admitted ({:.0} after {PLAN_TIMEOUT:?}), {:.0} refused ({:.0} by a saturated or unavailable scheduler), {:.0} reports, {:.0} events, {:.0} orders\n  \
             resumptions per second: {:.0} sent, {:.0} placed, {:.0} timed out\n  \
             round trip of new requests: p50 {:.2?}, p99 {:.2?}, p99.9 {:.2?}, maximum {:.2?}\n  \
             {}\n  {}\n  {}\n  \
             cores: {:.2} for decisions, {:.2} for the planner, {:.2} for gateways, {:.2} for the relay and index updates, {:.2} for workers; {} suspensions",
            admission_count as f64 / seconds,
            late_count as f64 / seconds,
            refusal_count as f64 / seconds,
            saturation_count as f64 / seconds,
            get_increase("reports_total") / seconds,
            get_increase("events_total") / seconds,
            get_increase("pool_orders_total") / seconds,
            resumption_count as f64 / seconds,
            resumed_count as f64 / seconds,
            resumption_timeout_count as f64 / seconds,
            get_latency(0.5),
            get_latency(0.99),
            get_latency(0.999),
            get_latency(1.0),
            describe_histogram("decision"),
            describe_histogram("background"),
            describe_histogram("report_wait"),
            (cpu_after[0] - cpu_before[0]) / seconds,
            (cpu_after[1] - cpu_before[1]) / seconds,
            (cpu_after[2] - cpu_before[2]) / seconds,
            (cpu_after[3] - cpu_before[3]) / seconds,
            (cpu_after[4] - cpu_before[4]) / seconds,
            get_increase("suspensions_total"),
        );
        Ok(())
    }

    fn print_memory(&self, label: &str, block_count: f64) -> Result<()> {
        let [resident, peak] = [
            self.read_memory_bytes("VmRSS")?,
            self.read_memory_bytes("VmHWM")?,
        ];
        println!(
            "{label}: {block_count:.0} blocks, whole process {:.0} MB = {:.2} bytes per block (peak {:.2})",
            resident / 1e6,
            resident / block_count,
            peak / block_count,
        );
        Ok(())
    }
}

/// Gives each gateway a thread, so that the workers' tasks do not add to the measured latency.
fn spawn_gateway(gateway: FakeGateway) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    std::thread::spawn(move || runtime.block_on(gateway.run()));
    Ok(())
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (document_count, extents) = documents::distribute_documents(
        args.blocks,
        args.workers.into(),
        args.domain_size.into(),
        args.scatter_follow_ups,
    );
    let extent_count: usize = extents.iter().map(Vec::len).sum();
    println!(
        "{document_count} documents in {extent_count} extents on {} workers",
        args.workers
    );
    let started_at = Instant::now();
    let target = Target::start(&args)?;
    target.wait_until("the scheduler listens", |_| true).await?;

    let speedup = (args.rate / (RATED_WORKER_RATE * f64::from(args.workers))).max(1.0);
    let (mut inboxes, mut tasks) = (FxHashMap::default(), Vec::new());
    for (port, extents) in (1..).zip(extents) {
        let role = if port % 5 < 2 {
            Role::Prefill
        } else {
            Role::Decode
        };
        let mut location = Location::default();
        if args.domain_size < args.workers {
            let domain = (port - 1) / args.domain_size;
            [location.zone, location.domain] =
                [domain % 3, domain].map(|index| index.to_string().parse().unwrap());
        }
        let (node, connection) = target.connect(role, port, location).await?;
        let inbox = Arc::<Mutex<Inbox>>::default();
        inboxes.insert(node.id, inbox.clone());
        let worker = FakeWorker::new(
            role,
            worker::create_profile(speedup),
            extents,
            Duration::from_millis(args.report_interval_ms),
            args.event_rate / f64::from(args.workers),
            inbox,
        );
        tasks.push(tokio::spawn(worker.run(connection)));
    }
    let workload = Arc::new(Workload {
        rate: args.rate / GATEWAY_COUNT as f64,
        document_count,
        resumption_mode: args.resumptions,
        backlog_size: 0.into(),
        inboxes,
        samples: target.samples.clone(),
    });
    for index in 0..GATEWAY_COUNT as u16 {
        let (_, connection) = target
            .connect(Role::Gateway, u16::MAX - index, Location::default())
            .await?;
        let seed = u64::from(args.seed) << 16 | u64::from(index);
        spawn_gateway(FakeGateway::new(workload.clone(), seed, connection))?;
    }
    let is_settled =
        |metrics: &Metrics| metrics["queued_events"] < 1000.0 && metrics["index_complete"] == 1.0;
    let has_share =
        |metrics: &Metrics, share| metrics["index_blocks"] >= args.blocks as f64 * share;
    let fill_index = async {
        let has_admitted = |_: &Metrics| target.samples.lock().unwrap().admission_count > 0;
        let has_dram = |metrics: &Metrics| has_share(metrics, documents::DRAM_SHARE);
        let is_full = |metrics: &Metrics| is_settled(metrics) && has_share(metrics, 1.0);
        for (condition, is_met) in [
            (
                "it admits requests",
                &has_admitted as &dyn Fn(&Metrics) -> bool,
            ),
            ("it has as many blocks as DRAM holds", &has_dram),
            ("its index is complete", &is_full),
        ] {
            target.wait_until(condition, is_met).await?;
            println!(
                "{:.1?} after the scheduler's start, {condition}",
                started_at.elapsed()
            );
        }
        Ok(())
    };
    target.measure_phase("start", fill_index).await?;
    let sleep = async |seconds| {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        Ok(())
    };
    sleep(args.seconds).await?;
    target
        .measure_phase("steady state", sleep(args.seconds))
        .await?;
    target.print_memory("memory", target.read_metrics().await?["index_blocks"])?;

    if args.backlog > 0 {
        let size = args.backlog.div_ceil(GATEWAY_COUNT);
        workload.backlog_size.store(size, Ordering::Relaxed);
        target.measure_phase("backlog", sleep(args.seconds)).await?;
        workload.backlog_size.store(0, Ordering::Relaxed);
    }
    if args.no_faults {
        return Ok(());
    }

    let lose_workers = async {
        tasks
            .drain(..LOST_WORKER_COUNT)
            .for_each(|task| task.abort());
        sleep(1).await?;
        target
            .wait_until("the garbage is collected", |metrics| {
                metrics["index_garbage_entries"] == 0.0
            })
            .await
    };
    target
        .measure_phase("100 workers lost", lose_workers)
        .await?;

    let block_count = target.read_metrics().await?["index_blocks"];
    let resync_workers = async {
        (workload.inboxes.values())
            .for_each(|inbox| inbox.lock().unwrap().should_lose_report = true);
        sleep(1).await?;
        let is_refilled =
            |metrics: &Metrics| is_settled(metrics) && metrics["index_blocks"] > block_count * 0.99;
        target.wait_until("the index is rebuilt", is_refilled).await
    };
    target
        .measure_phase("all workers resync", resync_workers)
        .await?;
    target.print_memory(
        "memory after the resync",
        target.read_metrics().await?["index_blocks"],
    )?;
    ensure!(
        !tasks.iter().any(|task| task.is_finished()),
        "the scheduler disconnected a worker"
    );
    Ok(())
}
