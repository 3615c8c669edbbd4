//! The `[transport]` section: connections between nodes.

use serde::{Deserialize, Serialize};

/// How blocks of 64 KiB or more are protected on connections that use TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Encryption {
    #[default]
    PerBlock,
    Tls,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// How a cluster with certificates protects blocks of 64 KiB or more. `per-block` encrypts each
    /// once, and sends only its key through TLS. `tls` sends every byte in TLS records, which hides
    /// that a block is sent twice and saves a decryption at each local use. It is off because
    /// transfers take more CPU time. Select it where a policy requires all traffic to be TLS
    /// (`journal/encryption.md`).
    pub encryption: Encryption,
    /// Workers send blocks of 64 KiB or more without copying them, except in TLS records.
    pub zero_copy: bool,
    /// A worker's threads for large transfers yield the CPU to other threads. On a dedicated pool
    /// machine that large transfers saturate, this cuts the p99 of small ones from 12 ms to 3 ms. It
    /// is off because large transfers fall to a third beside other busy programs
    /// (`journal/small-transfers.md`).
    pub deprioritize_bulk: bool,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            encryption: Encryption::default(),
            zero_copy: true,
            deprioritize_bulk: false,
        }
    }
}

impl crate::Config {
    /// Returns whether workers keep blocks of 64 KiB or more encrypted in DRAM.
    pub fn encrypts_blocks(&self) -> bool {
        self.security.certificate_directory.is_some()
            && self.transport.encryption == Encryption::PerBlock
    }
}
