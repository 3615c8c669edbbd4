//! `kvfleet gateway`.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use kvfleet_config::{ConfigArgs, NodeOptions};

use crate::allocator::keep_freed_memory;
use crate::process::watch_shutdown_signals;

/// The mean time between wake-ups of the control thread, once it is busy.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);
/// The wake-ups in a row that are not delayed.
const WAKE_BURST: u32 = 100;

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
    keep_freed_memory();
    let next_wake_at = Mutex::new(Instant::now());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_park(move || limit_wake_rate(&mut next_wake_at.lock().unwrap()))
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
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

/// A token bucket. Hundreds of workers send tokens at unrelated times, and a wake-up for each
/// message costs more than the message. See `journal/gateway-cpu-and-memory.md`.
fn limit_wake_rate(next_wake_at: &mut Instant) {
    let now = Instant::now();
    *next_wake_at = (*next_wake_at).max(now) + WAKE_INTERVAL;
    std::thread::sleep((*next_wake_at - now).saturating_sub(WAKE_INTERVAL * WAKE_BURST));
}
