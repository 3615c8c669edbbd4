//! The deployments of a simulation, and which one each node runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use kvfleet_bench::{
    DeploymentOptions, Replacement, RunPlan, ScheduledRequest, derive_next_version,
};
use kvfleet_config::Config;
use kvfleet_gateway::requests::PromptVersion;
use kvfleet_model::{ModelConfig, derive_namespace};
use kvfleet_protocol::{Deployment, DeploymentId, Namespace, TrafficRules};

use crate::Scenario;
use crate::payload_mode::PayloadMode;
use crate::topology::NodeIndex;

pub(crate) struct SimulatedDeployment<E> {
    pub config: Config,
    pub engine: E,
    pub deployment: Deployment,
    pub id: DeploymentId,
    /// By tenant.
    namespaces: Vec<Namespace>,
}

pub(crate) struct Deployments<E> {
    /// The `model_count` first ones and then, with a rollout, the next version of each.
    pub entries: Vec<SimulatedDeployment<E>>,
    model_count: usize,
    /// With the shares of the sessions.
    session_options: DeploymentOptions,
    pub replacements: Vec<(NodeIndex, Replacement)>,
    /// The entry of each node's last process. Only global events start processes, so no shard races with a write.
    node_entries: Vec<AtomicUsize>,
}

impl<E: PayloadMode> Deployments<E> {
    pub fn new(scenario: &Scenario, config: &Config, plan: &RunPlan) -> anyhow::Result<Self> {
        let (options, topology) = (&scenario.workload.deployments, scenario.topology);
        let mut models = options.list_models(&config.model);
        let model_count = models.len();
        ensure!(
            E::HAS_BYTES
                || models
                    .iter()
                    .all(|model| model.block_tokens == config.model.block_tokens),
            "--models with other block sizes than model.block_tokens needs --real-payloads"
        );
        ensure!(
            [0, options.models.len()].contains(&scenario.session_shares.len()),
            "--session-shares needs one entry for each of --models"
        );
        if options.rollout.is_some() {
            let derive_model = |model: ModelConfig| ModelConfig {
                version: Some(derive_next_version(&model)),
                ..model
            };
            models.extend(models.clone().into_iter().map(derive_model));
        }
        let mut session_options = options.clone();
        for (model, &share) in session_options
            .models
            .iter_mut()
            .zip(&scenario.session_shares)
        {
            model.share = share;
        }
        let create_entry = |model: ModelConfig| {
            let config = Config {
                model,
                ..config.clone()
            };
            let deployment = config.get_deployment();
            SimulatedDeployment {
                engine: E::create_engine(&config.model),
                id: deployment.get_id(),
                deployment,
                namespaces: plan
                    .tenants
                    .iter()
                    .map(|tenant| derive_namespace(&config.model, &tenant.name, None))
                    .collect(),
                config,
            }
        };
        let assign_entry = |node| {
            let role = topology.get_role(node);
            let nodes = topology.get_nodes(role);
            AtomicUsize::new(
                usize::from(role.is_worker())
                    * options.assign_worker((node - nodes.start) as u32, nodes.len() as u32),
            )
        };
        let replacements = options
            .plan_replacements(topology.get_fleet(), plan.is_short_run)
            .into_iter();
        let entries = models.into_iter().map(create_entry).collect_vec();
        let labels = entries
            .iter()
            .map(|entry| entry.deployment.to_string())
            .collect_vec();
        for (label, _) in &scenario.fixed_shares {
            ensure!(
                labels.contains(label),
                "--fixed-share names {label:?}, but the deployments are {labels:?}"
            );
        }
        Ok(Self {
            entries,
            model_count,
            session_options,
            replacements: replacements
                .map(|step| (topology.get_workers().start + step.worker_index, step))
                .collect(),
            node_entries: (0..topology.get_node_count()).map(assign_entry).collect(),
        })
    }

    pub fn get_node_entry(&self, node: NodeIndex) -> &SimulatedDeployment<E> {
        &self.entries[self.node_entries[node].load(Ordering::Relaxed)]
    }

    pub fn get_entry(&self, id: DeploymentId) -> &SimulatedDeployment<E> {
        self.entries
            .iter()
            .find(|entry| entry.id == id)
            .expect("clients offer only simulated deployments")
    }

    /// Selects the version of a process that starts `elapsed` after the workload.
    pub fn assign_version(&self, node: NodeIndex, elapsed: Duration) {
        if let Some((_, step)) = self
            .replacements
            .iter()
            .rfind(|(other, step)| *other == node && step.at < elapsed)
        {
            let model = self.node_entries[node].load(Ordering::Relaxed) % self.model_count;
            self.node_entries[node].store(
                model + usize::from(step.is_upgrade) * self.model_count,
                Ordering::Relaxed,
            );
        }
    }

    /// Returns the prompt of `arrival` for each version of its model.
    pub fn build_prompts(&self, arrival: &ScheduledRequest) -> Vec<PromptVersion> {
        let name = &self.entries[self.session_options.select_model(arrival)]
            .deployment
            .name;
        let versions = self
            .entries
            .iter()
            .filter(|entry| entry.deployment.name == *name);
        Vec::from_iter(versions.map(|entry| PromptVersion {
            deployment: entry.id,
            block_tokens: entry.deployment.block_tokens,
            prompt: Arc::new(E::build_prompt(
                &arrival.prompt,
                entry.namespaces[usize::from(arrival.tenant_index)],
                &entry.config.model,
            )),
        }))
    }

    /// Returns the operator's rules before or after the rollback.
    pub fn create_rules(&self, scenario: &Scenario, is_rolled_back: bool) -> TrafficRules {
        let mut rules = TrafficRules::default();
        for (label, share) in &scenario.fixed_shares {
            rules.set_fixed_share(label, Some(*share), 0);
        }
        for entry in self.entries[self.model_count..]
            .iter()
            .filter(|_| is_rolled_back)
        {
            rules.set_fixed_share(&entry.deployment.to_string(), Some(0.0), 0);
        }
        rules
    }
}
