//! Everything that defines one simulation. Equal scenarios give equal histories.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use kvfleet_bench::{Workload, WorkloadOptions};
use kvfleet_config::Config;

use crate::{DomainRouting, NetworkConditions, NodeIndex, ScriptedFault, Topology};

#[derive(Clone, Debug)]
pub struct Scenario {
    /// Before [`WorkloadOptions::adjust_config`].
    pub config: Config,
    /// Its seed is the seed of the whole simulation.
    pub workload: WorkloadOptions,
    pub topology: Topology,
    pub network: NetworkConditions,
    /// Makes each domain an independent fleet, which needs exactly one scheduler and one gateway.
    pub domain_routing: Option<DomainRouting>,
    /// The share of each role's workers that compute at `straggler_speed`.
    pub straggler_share: f64,
    pub straggler_speed: f64,
    /// For each model of the workload. If empty, they are those of the workers.
    pub session_shares: Vec<f64>,
    /// The shares of new sessions that an operator has set, by label.
    pub fixed_shares: Vec<(String, f64)>,
    pub faults: Vec<ScriptedFault>,
    /// A replaced worker is killed after its downtime. Otherwise its restart waits for its drain.
    pub kills_replaced_workers: bool,
    /// The share of the workers that are killed and restarted in each minute.
    pub restart_share_per_minute: f64,
    /// No such restart begins after this time.
    pub restarts_end: Duration,
    /// Prompts are real tokens and blocks are real bytes. Otherwise keys are derived without
    /// tokens and blocks have no bytes.
    pub has_real_payloads: bool,
    /// The most that an engine job or a disk access takes beyond its modelled time.
    pub max_job_delay: Duration,
    /// The share of requests that are admitted on an estimate of their length.
    pub estimate_share: f64,
    /// The share of requests that a second, unscored client sends too and then abandons.
    pub disconnect_share: f64,
    /// Some requests are memory-only, or limit their cached tokens.
    pub has_cache_policies: bool,
    /// Streams have leases, and clients attach to them before they continue by token ids.
    pub has_stream_leases: bool,
    /// Some requests ask for a lifetime, and some have a prewarm beside them.
    pub has_cache_hints: bool,
    /// A miss of a granted prefix is a violation. Worker faults and slow links cause such misses.
    pub requires_granted_hits: bool,
    /// At this time of the run, the gateways reload a configuration without rate limits.
    pub rate_limits_end: Option<Duration>,
    pub planted_bug: Option<PlantedBug>,
    /// The threads that run the nodes. It changes the speed, never the history.
    pub thread_count: usize,
}

/// A deliberate defect in the simulator's drivers, to show that the checker detects it. No other
/// crate contains any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Breaks P1 when a transfer is corrupted.
    SkipChecksum,
    /// Breaks P1: a client continues an answer on another version of its model.
    ResumeOnOtherVersion,
    /// Breaks P2: the outcome of a request that migrated is not delivered.
    DropMigratedOutcome,
    /// Breaks P3: each reservation is followed by `Start` at once.
    StartBeforeAdmission,
    /// Breaks P4: blocks are unpinned while a slow reader has yet to take them.
    UnpinBeforeFlush,
    /// Breaks P2: the store grants each claim of a background response, even a superseded gateway's.
    GrantEveryClaim,
    /// Breaks cache policies: a gateway receives every request without its policy.
    DropCachePolicy,
    /// Clients take a lifetime as granted without asking for it.
    DropLifetime,
    /// Breaks rate limits: a gateway tells no other node of its charges.
    DropRateUpdates,
    /// Breaks deletion: a disk reports an erasure that it has not executed.
    SkipErasure,
    /// Breaks deletion: a worker that starts after a torn write does not scrub its slots.
    SkipScrub,
    /// Breaks deletion: after a lost log, the roster is confirmed before the workers have rejoined.
    ConfirmRosterEarly,
    /// Breaks deletion: a request's blocks get an owner that no deletion names.
    MisattributeRequests,
    /// Breaks deletion: every 202 says that the roster is unconfirmed.
    ReportUnconfirmedRoster,
    /// Breaks deletion: after a restore, workers get back the documents that were deleted since the backup.
    RevertDeletions,
}

impl Scenario {
    /// Returns a scenario with no faults, on a quick and steady network.
    pub fn new(config: Config, workload: WorkloadOptions, topology: Topology) -> Self {
        Self {
            config,
            workload,
            topology,
            network: NetworkConditions {
                latency: Duration::from_micros(500),
                latency_jitter: Duration::ZERO,
                report_delay: Duration::ZERO,
                oversubscription: 8.0,
                zone_link_share: 0.01,
            },
            domain_routing: None,
            straggler_share: 0.0,
            straggler_speed: 1.0,
            session_shares: Vec::new(),
            fixed_shares: Vec::new(),
            faults: Vec::new(),
            kills_replaced_workers: false,
            restart_share_per_minute: 0.0,
            restarts_end: Duration::MAX,
            has_real_payloads: false,
            max_job_delay: Duration::ZERO,
            estimate_share: 0.0,
            disconnect_share: 0.0,
            has_cache_policies: false,
            has_stream_leases: false,
            has_cache_hints: false,
            requires_granted_hits: false,
            rate_limits_end: None,
            planted_bug: None,
            thread_count: 1,
        }
    }

    /// Returns those of `nodes` that are in the same fleet as `member`.
    pub(crate) fn list_fleet_nodes(
        &self,
        member: NodeIndex,
        nodes: Range<NodeIndex>,
    ) -> Vec<NodeIndex> {
        let get_fleet = |node| self.domain_routing.map(|_| self.topology.get_domain(node));
        nodes
            .filter(|&node| get_fleet(node) == get_fleet(member))
            .collect()
    }

    /// Returns the workload, and the config as the workload adjusts it.
    pub(crate) fn create_workload(&self) -> anyhow::Result<(Config, Workload)> {
        let mut config = self.config.clone();
        self.workload.adjust_config(&mut config);
        let workload = Workload::new(&self.workload, &config, self.topology.get_fleet())?;
        Ok((config, workload))
    }
}

/// Lists what a seed varies and a report does not show.
impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Config {
            hardware,
            model,
            worker,
            ..
        } = &self.config;
        writeln!(formatter, "{:?}\n{:?}", self.topology, self.network)?;
        writeln!(
            formatter,
            "DRAM {}, SSD {} x {}, mean output {} tokens, stream interval {:?}, job delay up to {:?}",
            hardware.dram_capacity.display().si(),
            hardware.ssd_count,
            hardware.ssd_capacity.display().si(),
            model.mean_output_tokens,
            worker.stream_interval,
            self.max_job_delay
        )?;
        writeln!(
            formatter,
            "shares: stragglers {}, estimates {}, disconnects {}; burst of {}",
            self.straggler_share, self.estimate_share, self.disconnect_share, self.workload.burst
        )?;
        if !self.config.tenants.is_empty() {
            writeln!(formatter, "{:?}", self.config.tenants)?;
        }
        if self.topology.elastic_workers > 0 {
            writeln!(
                formatter,
                "{:?}, switch time {:?}",
                self.config.roles, hardware.role_switch_time
            )?;
        }
        self.faults
            .iter()
            .try_for_each(|fault| writeln!(formatter, "fault {fault}"))
    }
}
