//! Partitions by nftables rules, which need root.

use std::process::Command;

use anyhow::{Context, ensure};

use super::proxy::Link;

/// One nftables table that drops the packets of some links until this is dropped.
pub struct PacketFilter {
    table: String,
}

impl PacketFilter {
    pub fn block_links(fault_index: usize, links: &[Link]) -> anyhow::Result<Self> {
        let table = format!("kvfleet_{}_{fault_index}", std::process::id());
        let pairs: Vec<_> = links
            .iter()
            .map(|(from, to)| format!("{from} . {to}"))
            .collect();
        // Dropping on input keeps the sender from getting an error for its own packet.
        run_nft(&format!(
            "add table ip {table}; \
             add chain ip {table} input {{ type filter hook input priority 0; }}; \
             add rule ip {table} input ip saddr . ip daddr {{ {} }} drop",
            pairs.join(", ")
        ))?;
        Ok(Self { table })
    }
}

impl Drop for PacketFilter {
    fn drop(&mut self) {
        if let Err(error) = run_nft(&format!("delete table ip {}", self.table)) {
            tracing::error!(%error, table = self.table, "cannot remove the partition");
        }
    }
}

fn run_nft(commands: &str) -> anyhow::Result<()> {
    let output = Command::new("nft")
        .arg(commands)
        .output()
        .context("cannot run nft")?;
    ensure!(
        output.status.success(),
        "nft failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
