//! Checks that a healed cluster caches every scope again, through every gateway.

use std::time::Duration;

use anyhow::ensure;
use kvfleet_protocol::{CacheScope, Role};
use rand::Rng;

use super::{DeletionRun, RECOVERY_TIMEOUT, SALTS, TENANTS};
use crate::NodeIndex;

/// The least time between two requests of one probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Above the index of any request, which names the other documents.
const FIRST_PROBE_DOCUMENT: u32 = 20_000;

/// A document that is requested through one gateway until a request hits.
struct Probe {
    gateway: NodeIndex,
    scope: CacheScope,
    document: u32,
    request_index: Option<usize>,
}

impl DeletionRun {
    pub(super) fn check_caching(&mut self) -> anyhow::Result<()> {
        let mut probes = Vec::new();
        for gateway in (self.cluster.setup.scenario.topology).get_nodes(Role::Gateway) {
            // A restarted gateway has only the schedulers' log, and a running one may have more.
            if self.random.random() {
                self.cluster.restart_node(gateway);
            }
            for (tenant, salt) in SALTS.flat_map(|salt| TENANTS.map(|tenant| (tenant, salt))) {
                probes.push(Probe {
                    gateway,
                    scope: CacheScope {
                        salt,
                        ..CacheScope::new(tenant, None)
                    },
                    document: FIRST_PROBE_DOCUMENT + probes.len() as u32,
                    request_index: None,
                });
            }
        }
        let (started_at, mut next_probe_at) = (self.cluster.now, self.cluster.now);
        while let Some(Probe { gateway, scope, .. }) = probes.first() {
            ensure!(
                self.cluster.now < started_at + RECOVERY_TIMEOUT,
                "the healed cluster does not cache {scope:?} through node {gateway}"
            );
            if self.cluster.now >= next_probe_at {
                next_probe_at += PROBE_INTERVAL;
                probes.retain_mut(|probe| !self.advance_probe(probe));
            }
            self.run_step()?;
        }
        Ok(())
    }

    /// Returns whether the probe's last request has hit, and submits another after a miss.
    fn advance_probe(&mut self, probe: &mut Probe) -> bool {
        let is_hit =
            (probe.request_index).map_or(Some(false), |index| self.cluster.responses[index].is_hit);
        if is_hit == Some(false) {
            probe.request_index = Some(self.checker.requests.submit_document(
                &mut self.cluster,
                probe.gateway,
                (probe.document, probe.scope),
                2,
                &mut self.random,
            ));
        }
        is_hit == Some(true)
    }
}
