//! Seeded runs that check only the promises of deletion.
//!
//! They run the real nodes, but only a few requests. Most documents are stored directly on workers,
//! which is much cheaper. Between steps of a few milliseconds, the checker reads every
//! store and disk, and a fault may start or end.

mod caching;
mod checker;
mod contents;
mod drive_history;
mod faults;
#[cfg(test)]
mod regression_seeds;
mod requests;
mod restarts;
mod restores;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use kvfleet_bench::WorkloadOptions;
use kvfleet_config::Config;
use kvfleet_gateway::requests::DeletionOutcome;
use kvfleet_protocol::{BlockKey, CacheScope, Chain, PlaceholderBlock, Role, Timestamp};
use kvfleet_worker::engine::simulated::PlaceholderBlocks;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::deployments::Deployments;
use crate::event::Input;
use crate::node::Process;
use crate::shard::{Setup, Shard};
use crate::{PlantedBug, Scenario, Topology};
use checker::Checker;
pub use checker::DeletionCounts;
use faults::{Faults, WEIGHTED_ACTIONS, WeightedActions};

use crate::random::choose_value;
pub(crate) use requests::Response;

const FAULT_PHASE: Duration = Duration::from_secs(20);
/// How long a healed cluster may take to complete a deletion.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between an operator's attempts to complete a deletion.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long documents are stored before the last rollback, and deleted after it.
const ROLLBACK_PHASE: Duration = Duration::from_secs(2);
/// The documented 6 s in which the schedulers record a worker's SSD write, and the seeds' longest delays.
const WRITE_RECORDING_TIME: Duration = Duration::from_secs(7);
const MAX_STEP: Duration = Duration::from_millis(60);
const TENANTS: [&str; 2] = ["a", "b"];
const SALTS: std::ops::Range<u64> = 0..6;

type Cluster = Shard<PlaceholderBlocks>;

struct DeletionRun {
    cluster: Cluster,
    random: Xoshiro256PlusPlus,
    checker: Checker,
    faults: Faults,
}

/// Runs one seed, and fails at the first broken promise.
pub fn run_deletion_seed(
    seed: u64,
    planted_bug: Option<PlantedBug>,
) -> anyhow::Result<DeletionCounts> {
    // A generator of its own leaves the seeds with one drive as they are.
    let drive_random = &mut Xoshiro256PlusPlus::seed_from_u64(!seed);
    let ssd_count = planted_bug.map_or(choose_value(drive_random, &[1, 1, 1, 2, 3]), |_| 1);
    run_seed_with_actions(seed, planted_bug, WEIGHTED_ACTIONS, ssd_count)
}

fn run_seed_with_actions(
    seed: u64,
    planted_bug: Option<PlantedBug>,
    weighted_actions: WeightedActions,
    ssd_count: usize,
) -> anyhow::Result<DeletionCounts> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut scenario = Scenario {
        planted_bug,
        ..generate_scenario(&mut random, seed)
    };
    if planted_bug == Some(PlantedBug::SkipScrub) {
        // Only a write over an evicted block exposes this bug, so the tier must stay full.
        scenario.config.hardware.ssd_capacity = ByteSize::gb(2);
        scenario.config.pool.max_idle_age = Duration::from_secs(3600);
    }
    scenario.config.hardware.ssd_count = ssd_count;
    scenario.config.hardware.ssd_capacity.0 /= ssd_count as u64;
    let mut cluster = create_cluster(scenario)?;
    let mut run = DeletionRun {
        checker: Checker::new(&cluster),
        faults: Faults::new(&mut cluster, random.random(), weighted_actions),
        cluster,
        random,
    };
    let result = run.inject_faults().and_then(|()| run.recover());
    let result = result.and_then(|()| run.roll_back_healed_cluster());
    let result = result.and_then(|()| run.check_caching());
    let result = result.and_then(|()| run.replace_running_worker());
    let result = result.and_then(|()| run.add_isolated_worker());
    result.with_context(|| format!("at {:.3} s", run.cluster.now.as_secs_f64()))?;
    Ok(run.checker.counts)
}

fn generate_scenario(random: &mut impl Rng, seed: u64) -> Scenario {
    let topology = Topology {
        schedulers: choose_value(random, &[1, 2, 3, 3, 3, 5, 5]),
        gateways: choose_value(random, &[1, 2]),
        prefill_workers: choose_value(random, &[1, 2]),
        decode_workers: choose_value(random, &[1, 2]),
        elastic_workers: 0,
        locations: Default::default(),
    };
    let mut config = Config::default();
    config.pool.max_idle_age = Duration::from_secs(choose_value(random, &[3, 3600]));
    // A small tier is soon full, so writes reuse slots. Without one, only hits can show a deleted block.
    config.hardware.ssd_capacity = ByteSize::gb(choose_value(random, &[0, 3, 3, 4000, 4000, 4000]));
    let workload = WorkloadOptions {
        seed,
        short_run: true,
        ..WorkloadOptions::default()
    };
    let mut scenario = Scenario::new(config, workload, topology);
    scenario.network.latency = Duration::from_micros(choose_value(random, &[200, 5000, 20_000]));
    scenario.network.latency_jitter = Duration::from_millis(choose_value(random, &[0, 4, 100]));
    scenario.max_job_delay = Duration::from_millis(choose_value(random, &[0, 5, 100]));
    scenario
}

fn create_cluster(scenario: Scenario) -> anyhow::Result<Cluster> {
    let (config, workload) = scenario.create_workload()?;
    let node_count = scenario.topology.get_node_count();
    let setup = Setup {
        plan: workload.get_plan().clone(),
        deployments: Deployments::new(&scenario, &config, workload.get_plan())?.into(),
        origin: Timestamp::ZERO,
        shard_indices: vec![0; node_count],
        scenario,
        config,
    };
    Ok(Shard::new(Arc::new(setup), 0..node_count, 1))
}

impl DeletionRun {
    fn inject_faults(&mut self) -> anyhow::Result<()> {
        let fault_probability = choose_value(&mut self.random, &[0.01, 0.02, 0.05]);
        // At the lower rate, the log often drops the last record of a scope.
        let deletion_probability = choose_value(&mut self.random, &[0.01, 0.04, 0.04]);
        while self.cluster.now < Timestamp::ZERO + FAULT_PHASE {
            if self.random.random_bool(0.15) {
                self.store_document();
            }
            if self.random.random_bool(0.04) {
                self.submit_request();
            }
            if self.random.random_bool(deletion_probability) {
                self.request_deletion();
            }
            if self.random.random_bool(fault_probability) {
                self.faults
                    .start_fault(&mut self.cluster, &mut self.checker);
            }
            if self.cluster.setup.config.hardware.ssd_count > 1 && self.random.random_bool(0.01) {
                self.faults
                    .start_drive_fault(&mut self.cluster, &mut self.checker);
            }
            self.run_step()?;
        }
        Ok(())
    }

    /// Among other faults, only one seed in 3,000 has a rollback that no other node reveals.
    fn roll_back_healed_cluster(&mut self) -> anyhow::Result<()> {
        if !self.random.random_bool(0.2) {
            return Ok(());
        }
        (self.faults).prepare_rollback(&mut self.cluster);
        self.repeat_operation(Self::store_document)?;
        (self.faults).roll_back_majority(&mut self.cluster, &mut self.checker);
        self.repeat_operation(Self::request_deletion)?;
        self.recover()
    }

    /// Among other faults, a worker rarely runs long enough after a copy for its writes to be recorded.
    fn replace_running_worker(&mut self) -> anyhow::Result<()> {
        if !self.random.random_bool(0.1) {
            return Ok(());
        }
        self.faults.replace_backups(&self.cluster);
        self.repeat_operation(Self::store_document)?;
        let diverged_drives = self.faults.list_diverged_drives(&self.cluster);
        self.run_steps(WRITE_RECORDING_TIME)?;
        for (node, index) in diverged_drives {
            self.cluster.get_node_mut(node).drives.0[index]
                .history
                .record_divergence();
        }
        (self.faults).start_last_copy(&mut self.cluster, &mut self.checker);
        self.repeat_operation(Self::request_deletion)?;
        self.recover()
    }

    /// Among other faults, some node is usually absent while a worker is on no roster.
    fn add_isolated_worker(&mut self) -> anyhow::Result<()> {
        if !self.random.random_bool(0.1) {
            return Ok(());
        }
        let (node, is_new) = (
            self.faults.decommission_worker(&mut self.cluster),
            self.random.random(),
        );
        self.run_steps(2 * ROLLBACK_PHASE)?;
        (self.faults).start_isolated_worker(&mut self.cluster, &mut self.checker, node, is_new);
        while self.faults.is_any_active() {
            self.store_document();
            if self.random.random_bool(0.1) {
                self.request_deletion();
            }
            self.run_step()?;
        }
        self.recover()
    }

    fn run_steps(&mut self, duration: Duration) -> anyhow::Result<()> {
        let end = self.cluster.now + duration;
        while self.cluster.now < end {
            self.run_step()?;
        }
        Ok(())
    }

    fn repeat_operation(&mut self, operation: fn(&mut Self)) -> anyhow::Result<()> {
        self.wait_for_fault_ends()?;
        let end = self.cluster.now + ROLLBACK_PHASE;
        while self.cluster.now < end {
            if self.random.random_bool(0.1) {
                operation(self);
            }
            self.run_step()?;
        }
        Ok(())
    }

    fn wait_for_fault_ends(&mut self) -> anyhow::Result<()> {
        while self.faults.is_any_active() {
            self.run_step()?;
        }
        Ok(())
    }

    /// Lets the faults end, and acts as an operator until a deletion is complete.
    fn recover(&mut self) -> anyhow::Result<()> {
        self.wait_for_fault_ends()?;
        let (healed_at, mut next_attempt_at) = (self.cluster.now, self.cluster.now);
        while !(self
            .checker
            .reverted_deletions
            .find_recovery_time(&self.cluster))
        .is_some_and(|time| self.checker.has_completed_since(time.max(healed_at)))
        {
            ensure!(
                self.cluster.now < healed_at + RECOVERY_TIMEOUT,
                "the healed cluster completes no deletion"
            );
            if self.cluster.now >= next_attempt_at {
                next_attempt_at += RECOVERY_INTERVAL;
                self.faults
                    .declare_losses(&mut self.cluster, &mut self.checker);
                self.request_deletion();
            }
            self.run_step()?;
        }
        Ok(())
    }

    fn run_step(&mut self) -> anyhow::Result<()> {
        self.faults.end_due_faults(&mut self.cluster);
        if !self.checker.is_log_lost {
            self.faults.confirm_new_roster(&mut self.cluster);
        } else if self.random.random_bool(0.1) {
            self.faults
                .recover_log(&mut self.cluster, &mut self.checker);
        }
        self.cluster.dispatch_ready_inputs();
        let step = MAX_STEP.mul_f64(self.random.random_range(0.1..1.0_f64).powi(2));
        let end = self.cluster.now + step;
        self.cluster.run_events(end);
        self.cluster.now = end;
        if self.cluster.setup.scenario.planted_bug == Some(PlantedBug::ReportUnconfirmedRoster) {
            for (_, outcome) in &mut self.cluster.deletions {
                if let Some(DeletionOutcome::Accepted(confirmations)) = outcome {
                    confirmations.is_roster_unconfirmed = !confirmations.is_complete();
                }
            }
        }
        self.checker.check_promises(&mut self.cluster)?;
        ensure!(
            !self.checker.has_lost_record,
            "the log reports a loss, although a majority has kept its disks"
        );
        Ok(())
    }

    /// Most scopes are salts of two tenants. Salt 0 is the whole tenant.
    fn draw_scope(&mut self) -> CacheScope {
        CacheScope {
            salt: self.random.random_range(SALTS),
            ..CacheScope::new(choose_value(&mut self.random, &TENANTS), None)
        }
    }

    /// Stores a new document on a worker, and uses those that it has, so that they do not expire.
    fn store_document(&mut self) {
        let (now, scope) = (self.cluster.now, self.draw_scope());
        let is_reverting =
            self.cluster.setup.scenario.planted_bug == Some(PlantedBug::RevertDeletions);
        let node = (self.random).random_range(self.cluster.setup.scenario.topology.get_workers());
        let Some(Process::Worker(process)) = &mut self.cluster.get_node_mut(node).process else {
            return;
        };
        let (worker, key) = (
            &mut process.worker,
            BlockKey::from_bits(self.random.random()),
        );
        let mut documents = self.checker.list_served_documents(worker);
        documents.push((key, scope));
        if is_reverting {
            let deletions = self.checker.reverted_deletions.iter_deletions();
            documents.extend(
                deletions
                    .flat_map(|deletion| &deletion.keys)
                    .filter_map(|&key| self.checker.find_undeleted_document(key)),
            );
        }
        self.checker.record_document(key, scope);
        for (key, scope) in documents {
            if let Ok(put) = worker.begin_put(now, scope, 0) {
                _ = worker.handle_put(now, put, &Chain::from([key]), 0, vec![PlaceholderBlock]);
            }
        }
        self.cluster.ready_inputs.push_back((node, Input::Timeout));
    }

    fn submit_request(&mut self) {
        let topology = self.cluster.setup.scenario.topology;
        let gateway = self.random.random_range(topology.get_nodes(Role::Gateway));
        let scope = self.draw_scope();
        (self.checker.requests).submit_request(&mut self.cluster, gateway, scope, &mut self.random);
    }

    fn request_deletion(&mut self) {
        let gateways = self
            .cluster
            .setup
            .scenario
            .topology
            .get_nodes(Role::Gateway);
        let (gateway, scope) = (self.random.random_range(gateways), self.draw_scope());
        let id = self.cluster.deletions.len();
        if !self.cluster.faults.paused_nodes.contains(&gateway) {
            self.cluster.dispatch_input(gateway, Input::Delete(scope));
        }
        if id < self.cluster.deletions.len() {
            self.checker.record_deletion(&self.cluster, id, scope);
        }
    }
}
