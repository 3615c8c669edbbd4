//! Process-wide setup: logging, limits and signals.

use std::io::IsTerminal;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use crate::log_output::LogOutput;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn initialize_logging(format: LogFormat) {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,tk_encode=warn"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| LogOutput);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}

/// Raises the soft limit on file descriptors, often 1,024, to the hard limit.
pub fn raise_descriptor_limit() {
    let result = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard_limit)| setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot raise the file descriptor limit");
    }
}

/// Sizes the descriptor table for `descriptor_count` entries of 8 bytes, or for the limit. Call it
/// before starting a thread: in a process with threads, each doubling of the table blocks every
/// `accept` and `connect` for an RCU grace period, up to tens of milliseconds.
/// See `journal/late-refusals.md`.
pub fn reserve_descriptor_table(descriptor_count: u32) {
    let result = getrlimit(Resource::RLIMIT_NOFILE)
        .map_err(std::io::Error::from)
        .and_then(|(limit, _)| {
            let last_descriptor = limit.min(descriptor_count.into()) as i32 - 1;
            Ok(rustix::io::fcntl_dupfd_cloexec(
                std::io::stderr(),
                last_descriptor,
            )?)
        });
    if let Err(error) = result {
        tracing::debug!(%error, descriptor_count, "cannot size the descriptor table");
    }
}

/// Makes a write past the file size limit fail like one to a full disk, not end the process.
pub fn ignore_file_size_signal() {
    use nix::sys::signal::{SigHandler, Signal, signal};
    // SAFETY: ignoring a signal installs no handler.
    if let Err(error) = unsafe { signal(Signal::SIGXFSZ, SigHandler::SigIgn) } {
        tracing::warn!(%error, "cannot ignore SIGXFSZ");
    }
}

/// Makes SIGHUP do nothing. Children do not inherit a handler, as they would `SIG_IGN`. Needs a Tokio
/// runtime.
pub fn ignore_hangup_signal() -> std::io::Result<()> {
    // Tokio keeps its handler after the stream is dropped.
    signal(SignalKind::hangup()).map(drop)
}

/// Returns a token that the next SIGINT or SIGTERM cancels. Needs a Tokio runtime.
pub fn watch_shutdown_signals() -> anyhow::Result<CancellationToken> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let shutdown = CancellationToken::new();
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        trigger.cancel();
    });
    Ok(shutdown)
}
