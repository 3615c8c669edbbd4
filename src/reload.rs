//! Reloads a node's configuration on SIGHUP.

use kvfleet_config::{Config, ConfigArgs, NodeOptions};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;

/// `config` is what the node loaded from `arguments` at its start. Needs a Tokio runtime.
pub fn reload_on_hangup(
    arguments: &ConfigArgs,
    config: &Config,
    node: &NodeOptions,
) -> anyhow::Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    let (arguments, config, reloader) = (arguments.clone(), config.clone(), node.reloader.clone());
    let reload = move || match reloader.reload_config(&config, arguments.load_config()) {
        Ok(keys) if keys.is_empty() => tracing::info!("reloaded the configuration"),
        Ok(keys) => tracing::warn!(
            ?keys,
            "reloaded the configuration; these keys need a restart"
        ),
        Err(error) => tracing::error!(error = format!("{error:#}"), "kept the old configuration"),
    };
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            let _ = spawn_blocking(reload.clone()).await;
        }
    });
    Ok(())
}
