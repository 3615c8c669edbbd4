//! Keeps the catalog equal to the deployments of the connected workers. The description of a new
//! deployment is pulled from one of its workers, a part at a time, so that it never delays their tokens.
//!
//! Invariant: the models of a deployment have the prompt format to which its label is bound. That of the
//! gateway's own config follows that config instead.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use kvfleet_config::Config;
use kvfleet_protocol::NetworkCommand;
use kvfleet_protocol::{
    DEFAULT_MODEL_NAME, Deployment, DeploymentId, DeploymentState, DescriptionPart, Message,
    NetworkEvent, NodeId, Timestamp, TrafficRules,
};
use kvfleet_transport::Endpoint;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::catalog::{UnreachableDeployment, is_label_of};
use super::description::{FormatMismatch, LoadedModels, compute_prompt_format, load_models};
use super::{ModelCatalog, ServedModel, Tokenizers, list_served_models};
use crate::tokenizer::TokenizerFiles;

/// After this time without a part, or after a failed load, the download restarts at another worker.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// How long a deployment without workers stays loaded. Until then its names get 503 instead of 404.
const DEPARTED_RETENTION: Duration = Duration::from_secs(3600);

type LoadResult = anyhow::Result<LoadedModels>;

enum State {
    Downloading {
        source: NodeId,
        bytes: Vec<u8>,
    },
    Loading {
        source: NodeId,
        /// The label's prompt format when the load began.
        bound_format: Option<u64>,
    },
    Failed,
    /// Aliases and limits can change under one label, so the description is loaded again when its `source` leaves.
    Loaded {
        source: Option<NodeId>,
    },
}

struct Entry {
    deployment: Deployment,
    id: DeploymentId,
    workers: Vec<NodeId>,
    state: State,
    /// Those of the last description that was loaded.
    models: Vec<Arc<ServedModel>>,
    /// That of `models`, until the label is released.
    prompt_format: Option<u64>,
    /// The workers whose descriptions have another prompt format than the label.
    mismatched_workers: Vec<NodeId>,
    /// The last progress of the download or, once the entry is loaded, the last departure of a worker.
    changed_at: Timestamp,
    download_count: usize,
}

impl Entry {
    fn start_download(&mut self, now: Timestamp, endpoint: &mut Endpoint) {
        let Some(index) = self.download_count.checked_rem(self.workers.len()) else {
            self.state = State::Failed;
            return;
        };
        let mut candidates = self.workers[index..].iter().chain(&self.workers);
        let source = candidates.find(|worker| !self.mismatched_workers.contains(worker));
        let (source, bytes) = (*source.unwrap_or(&self.workers[index]), Vec::new());
        (self.state, self.changed_at) = (State::Downloading { source, bytes }, now);
        self.download_count += 1;
        request_part(endpoint, source, 0);
    }

    fn confirm_load(&self, worker: NodeId, endpoint: &mut Endpoint) {
        let messages = self.prompt_format.map(Message::PromptFormat).into_iter();
        for message in messages.chain([Message::DescriptionLoaded]) {
            endpoint.execute(NetworkCommand::Send(worker, message));
        }
    }

    fn get_bound_format(&self, rules: &TrafficRules) -> Option<u64> {
        rules.get_prompt_format(&self.deployment.to_string(), self.id)
    }

    fn is_downloading_from(&self, worker: NodeId) -> bool {
        matches!(self.state, State::Downloading { source, .. } if source == worker)
    }
}

fn request_part(endpoint: &mut Endpoint, source: NodeId, offset: usize) {
    let message = Message::DescriptionRequest { offset };
    endpoint.execute(NetworkCommand::Send(source, message));
}

pub(crate) struct ModelDiscovery {
    config: Config,
    /// The first is the deployment of `config`, which is never removed.
    entries: Vec<Entry>,
    /// `config` names a model, as opposed to having the default name of one that was never served.
    has_default_name: bool,
    /// The prompt format of `config`, until this gateway has released another one of its label. It does
    /// so only once, because other gateways may bind that one again.
    own_format: Option<u64>,
    is_starting: bool,
    /// The gateway has run for less than [`DEPARTED_RETENTION`].
    is_recently_started: bool,
    rules: TrafficRules,
    states: Arc<[DeploymentState]>,
    loads: JoinSet<(DeploymentId, LoadResult)>,
    catalog: watch::Sender<Arc<ModelCatalog>>,
    pub tokenizers: Arc<Tokenizers>,
}

impl ModelDiscovery {
    /// Blocks while it loads the tokenizer of `config`.
    pub fn new(config: &Config) -> anyhow::Result<Self> {
        let tokenizers = Arc::<Tokenizers>::default();
        let files = TokenizerFiles::from_config(config)?;
        let tokenizer = tokenizers.get_or_build(&files, config)?;
        let prompt_format = compute_prompt_format(&files, &config.api)?;
        let deployment = config.get_deployment();
        let id = deployment.get_id();
        let entries = vec![Entry {
            deployment,
            id,
            workers: Vec::new(),
            state: State::Loaded { source: None },
            models: list_served_models(id, config, &tokenizer, prompt_format),
            prompt_format: None,
            mismatched_workers: Vec::new(),
            changed_at: Timestamp::ZERO,
            download_count: 0,
        }];
        let has_default_name = config.model.name != DEFAULT_MODEL_NAME;
        Ok(Self {
            config: config.clone(),
            catalog: watch::Sender::new(
                build_catalog(
                    &entries,
                    &[],
                    &TrafficRules::default(),
                    has_default_name,
                    true,
                )
                .into(),
            ),
            entries,
            has_default_name,
            own_format: Some(prompt_format),
            is_starting: true,
            is_recently_started: true,
            rules: TrafficRules::default(),
            states: Arc::default(),
            loads: JoinSet::new(),
            tokenizers,
        })
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<ModelCatalog>> {
        self.catalog.subscribe()
    }

    /// Returns whether the gateway has ever been ready while no deployment was being loaded.
    pub fn update_startup(&mut self, is_ready: bool) -> bool {
        if self.is_starting && is_ready && !self.catalog.borrow().is_loading {
            self.is_starting = false;
            self.publish_catalog();
        }
        !self.is_starting
    }

    /// Takes [`crate::requests::RequestManager::get_deployments`].
    pub fn set_deployment_states(&mut self, states: &Arc<[DeploymentState]>) {
        if !Arc::ptr_eq(&self.states, states) {
            self.states = states.clone();
            self.publish_catalog();
        }
    }

    pub fn observe_event(&mut self, now: Timestamp, event: &NetworkEvent, endpoint: &mut Endpoint) {
        match event {
            NetworkEvent::Connected { peer, .. } if peer.role.is_worker() => {
                self.add_worker(now, peer.id, &peer.deployment, endpoint);
            }
            NetworkEvent::Disconnected(peer) => self.remove_worker(now, *peer, endpoint),
            NetworkEvent::Received(peer, Message::DescriptionPart(part)) => {
                self.append_part(now, *peer, part, endpoint);
            }
            NetworkEvent::Received(_, Message::TrafficRules(rules))
                if self.rules.merge_rules(rules) =>
            {
                self.release_stale_format();
                self.reload_rebound_entries(now, endpoint);
            }
            _ => {}
        }
    }

    /// Returns the schedulers' rules, with this gateway's changes to prompt formats, ranks and names.
    pub fn get_rules(&self) -> &TrafficRules {
        &self.rules
    }

    /// The label of `config` follows `config`, so a format from before a change of it would match no worker.
    fn release_stale_format(&mut self) {
        let entry = &self.entries[0];
        if let Some(bound_format) = entry.get_bound_format(&self.rules)
            && (self.own_format.take_if(|format| *format != bound_format)).is_some()
        {
            self.rules.release_prompt_format(entry.id);
        }
    }

    /// Ranks each label that has left after its model's versions with workers, so that its return does
    /// not change the model's vocabulary.
    fn rank_departed_labels(&mut self) {
        // Without the schedulers' list, a label may only be unreachable.
        if self.is_starting || self.states.is_empty() {
            return;
        }
        let deployments = list_running_deployments(&self.entries, &self.states);
        let labels = Vec::from_iter(deployments.iter().map(ToString::to_string));
        // Only a model's oldest version has its vocabulary, and so needs its rank through an outage.
        let has_older_version = |label: &str| {
            deployments.iter().zip(&labels).any(|(deployment, other)| {
                is_label_of(label, &deployment.name)
                    && (self.rules.get_version_rank(other))
                        .is_some_and(|rank| Some(rank) < self.rules.get_version_rank(label))
            })
        };
        let bound_labels = self.rules.iter_bound_labels();
        let departed_labels = Vec::from_iter(
            bound_labels
                .filter(|label| !labels.contains(label))
                .filter(|label| {
                    find_present_owner(&self.rules, label).is_none() || has_older_version(label)
                })
                .cloned(),
        );
        for (deployment, label) in deployments.iter().zip(&labels) {
            let Some(rank) = self.rules.get_version_rank(label) else {
                continue;
            };
            for departed_label in &departed_labels {
                if is_label_of(departed_label, &deployment.name) {
                    self.rules.raise_version_rank(departed_label, rank);
                }
            }
        }
    }

    /// A label may have been released, or another gateway may have bound it first.
    fn reload_rebound_entries(&mut self, now: Timestamp, endpoint: &mut Endpoint) {
        let mut unloaded_models = Vec::new();
        for entry in &mut self.entries {
            let bound_format = entry.get_bound_format(&self.rules);
            if entry
                .prompt_format
                .take_if(|format| Some(*format) != bound_format)
                .is_none()
            {
                continue;
            }
            // A scheduler releases the label of its own model while the label's workers still serve.
            if bound_format.is_some() || entry.workers.is_empty() {
                unloaded_models.append(&mut entry.models);
                entry.download_count = 0;
            }
            entry.mismatched_workers.clear();
            if !matches!(
                entry.state,
                State::Downloading { .. } | State::Loading { .. }
            ) {
                entry.start_download(now, endpoint);
            }
        }
        self.publish_catalog();
        if !unloaded_models.is_empty() {
            tokio::task::spawn_blocking(|| drop(unloaded_models));
        }
    }

    fn add_worker(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        deployment: &Deployment,
        endpoint: &mut Endpoint,
    ) {
        let id = deployment.get_id();
        let index = (self.entries.iter().position(|entry| entry.id == id)).unwrap_or_else(|| {
            self.entries.push(Entry {
                deployment: deployment.clone(),
                id,
                workers: Vec::new(),
                state: State::Failed,
                models: Vec::new(),
                prompt_format: None,
                mismatched_workers: Vec::new(),
                changed_at: now,
                download_count: 0,
            });
            self.entries.len() - 1
        });
        self.has_default_name |= deployment.name == self.config.model.name;
        let entry = &mut self.entries[index];
        entry.workers.push(worker);
        if !entry.models.is_empty() {
            entry.confirm_load(worker, endpoint);
        }
        if entry.workers.len() == 1 + entry.mismatched_workers.len() {
            if let State::Failed = entry.state {
                entry.start_download(now, endpoint);
            }
            self.publish_catalog();
        }
    }

    fn remove_worker(&mut self, now: Timestamp, worker: NodeId, endpoint: &mut Endpoint) {
        let Some(entry) = (self.entries.iter_mut()).find(|entry| entry.workers.contains(&worker))
        else {
            return;
        };
        entry.workers.retain(|&other| other != worker);
        entry.mismatched_workers.retain(|&other| other != worker);
        if entry.is_downloading_from(worker)
            || matches!(entry.state, State::Loaded { source } if source == Some(worker))
        {
            entry.start_download(now, endpoint);
        }
        if entry.workers.is_empty() {
            entry.changed_at = now;
            self.publish_catalog();
        }
    }

    fn append_part(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        part: &DescriptionPart,
        endpoint: &mut Endpoint,
    ) {
        let entry = (self.entries.iter_mut()).find(|entry| entry.is_downloading_from(worker));
        // A part with another offset answers an earlier download from the same process.
        if let Some(entry) = entry
            && let State::Downloading { bytes, .. } = &mut entry.state
            && bytes.len() == part.offset
        {
            bytes.extend_from_slice(&part.bytes);
            entry.changed_at = now;
            if !part.is_last {
                return request_part(endpoint, worker, bytes.len());
            }
            let (id, bytes) = (entry.id, std::mem::take(bytes));
            let (config, tokenizers) = (self.config.clone(), self.tokenizers.clone());
            let bound_format = entry.get_bound_format(&self.rules);
            let current = entry.prompt_format.and(entry.models.first()).cloned();
            entry.state = State::Loading {
                source: worker,
                bound_format,
            };
            self.loads.spawn(async move {
                let load =
                    move || load_models(id, &bytes, config, &tokenizers, bound_format, current);
                let result = tokio::task::spawn_blocking(load).await;
                (id, result.unwrap_or_else(|error| Err(error.into())))
            });
        }
    }

    /// Returns `None` at once if no deployment is being loaded. Cancel safe.
    pub async fn wait_for_load(&mut self) -> Option<(DeploymentId, LoadResult)> {
        self.loads.join_next().await?.ok()
    }

    pub fn finish_load(
        &mut self,
        now: Timestamp,
        id: DeploymentId,
        result: LoadResult,
        endpoint: &mut Endpoint,
    ) {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == id) else {
            return;
        };
        // The load may have kept the format of a label that has since been released, and must not bind it again.
        if let State::Loading {
            bound_format: Some(format),
            ..
        } = entry.state
            && entry.get_bound_format(&self.rules) != Some(format)
        {
            entry.start_download(now, endpoint);
            return self.publish_catalog();
        }
        let deployment = &entry.deployment;
        let result = result.and_then(|loaded| {
            let unix_milliseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let (label, format) = (deployment.to_string(), loaded.prompt_format);
            (self.rules).bind_prompt_format(&label, id, format, unix_milliseconds);
            // Another gateway may have bound the label during the load.
            anyhow::ensure!(
                entry.get_bound_format(&self.rules) == Some(format),
                FormatMismatch
            );
            Ok(loaded)
        });
        let mut has_untried_worker = false;
        entry.changed_at = now;
        entry.state = match result {
            Ok(loaded) => {
                tracing::info!(%deployment, "loaded a deployment");
                let names = list_other_names(deployment, &loaded.models);
                self.rules.set_other_names(&deployment.to_string(), names);
                (entry.models, entry.prompt_format) = (loaded.models, Some(loaded.prompt_format));
                for &worker in &entry.workers {
                    entry.confirm_load(worker, endpoint);
                }
                match entry.state {
                    State::Loading { source, .. } if entry.workers.contains(&source) => {
                        State::Loaded {
                            source: Some(source),
                        }
                    }
                    _ => State::Failed,
                }
            }
            Err(error) => {
                tracing::error!(%deployment, "cannot serve a deployment: {error:#}");
                if let State::Loading { source, .. } = entry.state
                    && error.is::<FormatMismatch>()
                    && entry.workers.contains(&source)
                    && !entry.mismatched_workers.contains(&source)
                {
                    entry.mismatched_workers.push(source);
                    has_untried_worker = entry.workers.len() > entry.mismatched_workers.len();
                }
                State::Failed
            }
        };
        if has_untried_worker {
            entry.start_download(now, endpoint);
        }
        self.publish_catalog();
    }

    /// Repeats stalled downloads, and unloads the deployments that have left.
    pub fn handle_tick(&mut self, now: Timestamp, endpoint: &mut Endpoint) {
        let is_expired = |entry: &mut Entry| {
            entry.workers.is_empty() && now - entry.changed_at >= DEPARTED_RETENTION
        };
        let expired_entries = Vec::from_iter(self.entries.extract_if(1.., is_expired));
        let mut has_changed = !expired_entries.is_empty();
        if self.is_recently_started && now - Timestamp::ZERO >= DEPARTED_RETENTION {
            (self.is_recently_started, has_changed) = (false, true);
        }
        for entry in &mut self.entries {
            if matches!(entry.state, State::Downloading { .. } | State::Failed)
                && !entry.workers.is_empty()
                && now - entry.changed_at >= RETRY_INTERVAL
            {
                entry.start_download(now, endpoint);
                has_changed = true;
            }
        }
        if has_changed {
            self.publish_catalog();
            // Freeing a tokenizer and its cache takes too long for this thread.
            tokio::task::spawn_blocking(|| drop(expired_entries));
        }
    }

    /// The deployment of `config` is never loaded from a worker, which records the names of the others. Gateways
    /// can differ in its aliases, so each only adds names.
    fn record_own_names(&mut self) {
        let entry = &self.entries[0];
        if self.rules.is_present(entry.id) {
            let label = entry.deployment.to_string();
            let mut names = self.rules.get_other_names(&label).to_vec();
            for name in list_other_names(&entry.deployment, &entry.models) {
                if !names.contains(&name) {
                    names.push(name);
                }
            }
            self.rules.set_other_names(&label, names);
        }
    }

    fn publish_catalog(&mut self) {
        self.record_own_names();
        for entry in &self.entries {
            if let Some(model) = entry.models.first() {
                (self.rules).record_vocabulary_digest(entry.id, model.vocabulary_digest);
            }
        }
        self.rank_departed_labels();
        let mut catalog = build_catalog(
            &self.entries,
            &self.states,
            &self.rules,
            self.has_default_name,
            self.is_starting,
        );
        if self.is_recently_started {
            let labels = self.rules.iter_bound_labels();
            catalog.earlier_labels = labels.cloned().collect();
            // A label with workers has its present names in the catalog.
            let is_loaded = |label: &String| {
                (self.entries.iter()).any(|entry| {
                    !entry.workers.is_empty()
                        && !entry.models.is_empty()
                        && entry.deployment.to_string() == *label
                })
            };
            catalog.earlier_names = (catalog.earlier_labels.iter())
                .filter(|label| !is_loaded(label))
                .flat_map(|label| self.rules.get_other_names(label).to_vec())
                .collect();
        }
        self.catalog.send_replace(catalog.into());
    }
}

/// Returns the aliases and adapters of `deployment`.
fn list_other_names(deployment: &Deployment, models: &[Arc<ServedModel>]) -> Vec<String> {
    (models.iter())
        .flat_map(|model| model.config.model.iter_served_names())
        .filter(|&name| name != deployment.name)
        .map(str::to_owned)
        .collect()
}

/// Returns the deployments that have a worker connected to this gateway or to its scheduler.
fn list_running_deployments<'a>(
    entries: &'a [Entry],
    states: &'a [DeploymentState],
) -> Vec<&'a Deployment> {
    let live_entries = entries.iter().filter(|entry| !entry.workers.is_empty());
    let mut deployments = Vec::from_iter(live_entries.map(|entry| &entry.deployment));
    // Schedulers list a deployment for a while after its workers have left.
    let running_states = (states.iter()).filter(|state| state.is_ready || state.has_workers);
    deployments.extend(running_states.map(|state| &state.deployment));
    deployments.sort_by_cached_key(|deployment| deployment.get_id());
    deployments.dedup_by_key(|deployment| deployment.get_id());
    deployments
}

/// Returns the deployment of `label` if it keeps its rank without workers.
fn find_present_owner(rules: &TrafficRules, label: &str) -> Option<DeploymentId> {
    (rules.get_label_owner(label)).filter(|&id| rules.get_vocabulary_digest(id).is_some())
}

fn build_catalog(
    entries: &[Entry],
    states: &[DeploymentState],
    rules: &TrafficRules,
    has_default_name: bool,
    is_starting: bool,
) -> ModelCatalog {
    let (live_entries, departed_entries): (Vec<_>, Vec<_>) =
        entries.iter().partition(|entry| !entry.workers.is_empty());
    let running = list_running_deployments(entries, states).into_iter();
    let present = (rules.iter_bound_labels())
        .filter_map(|label| Some((find_present_owner(rules, label)?, label.clone())));
    let mut deployments = Vec::from_iter(
        (running.map(|deployment| (deployment.get_id(), deployment.to_string()))).chain(present),
    );
    deployments.sort_by_key(|(id, label)| (rules.get_version_rank(label).unwrap_or(u64::MAX), *id));
    deployments.dedup();
    ModelCatalog {
        binding_order: deployments.iter().map(|(id, _)| *id).collect(),
        unreachable_deployments: (deployments.into_iter())
            .filter(|(id, _)| live_entries.iter().all(|entry| entry.id != *id))
            .map(|(id, label)| UnreachableDeployment {
                vocabulary_digest: rules.get_vocabulary_digest(id),
                other_names: rules.get_other_names(&label).to_vec(),
                id,
                label,
            })
            .collect(),
        earlier_labels: Vec::new(),
        earlier_names: Vec::new(),
        may_have_had_default_deployment: is_starting
            || rules.may_have_owned_label(DEFAULT_MODEL_NAME, DeploymentId::default()),
        models: (live_entries.iter().chain(&departed_entries))
            .flat_map(|entry| entry.models.iter().cloned())
            .collect(),
        live_count: (live_entries.iter().map(|entry| entry.models.len())).sum(),
        default_name: has_default_name.then(|| entries[0].deployment.name.clone()),
        worker_limits: (states.iter().filter(|state| state.max_context_tokens > 0))
            .map(|state| (state.deployment.get_id(), state.max_context_tokens))
            .collect(),
        is_starting,
        // Only a first attempt at each prompt format counts, or one broken deployment would keep the gateway unhealthy.
        is_loading: live_entries.iter().any(|entry| {
            entry.download_count <= 1 + entry.mismatched_workers.len()
                && matches!(
                    entry.state,
                    State::Downloading { .. } | State::Loading { .. }
                )
        }),
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn an_unreachable_oldest_version_keeps_the_vocabulary_of_its_name() {
        let config = Config::default();
        let mut discovery = ModelDiscovery::new(&config).unwrap();
        let worker = SocketAddr::from(([127, 0, 0, 1], 1)).into();
        discovery.entries[0].workers.push(worker);
        let old = Deployment {
            version: Some("old".to_owned()),
            ..config.get_deployment()
        };
        for (deployment, time) in [(&old, 1), (&config.get_deployment(), 2)] {
            (discovery.rules).bind_label(&deployment.to_string(), deployment.get_id(), time);
        }
        let mut find_vocabulary = |states: &[DeploymentState]| {
            discovery.set_deployment_states(&states.into());
            let catalog = discovery.catalog.borrow();
            catalog.find_vocabulary(None, &catalog.resolve_name(None).unwrap()[0])
        };
        let state = DeploymentState {
            deployment: old,
            is_ready: true,
            has_workers: true,
            share: 0.5,
            max_context_tokens: 0,
            decode_memories: Vec::new(),
            lacks_prefix_sharing: false,
        };
        let with_one_role = DeploymentState {
            is_ready: false,
            ..state.clone()
        };
        let departed = DeploymentState {
            has_workers: false,
            ..with_one_role.clone()
        };
        assert_eq!(find_vocabulary(&[state]), None);
        assert_eq!(find_vocabulary(&[with_one_role]), None);
        assert!(find_vocabulary(&[departed]).is_some());
        assert!(find_vocabulary(&[]).is_some());
    }

    #[test]
    fn an_epoch_without_a_deployment_is_of_the_only_version_unless_the_default_one_has_run() {
        let mut config = Config::default();
        config.model.version = Some("v2".to_owned());
        let mut discovery = ModelDiscovery::new(&config).unwrap();
        discovery.update_startup(true);
        let find_deployment = |discovery: &mut ModelDiscovery| {
            discovery.publish_catalog();
            let catalog = discovery.catalog.borrow();
            catalog.find_unnamed_deployment(&catalog.resolve_name(None).unwrap())
        };
        assert_eq!(
            find_deployment(&mut discovery),
            config.get_deployment().get_id()
        );
        (discovery.rules).bind_label(DEFAULT_MODEL_NAME, DeploymentId::default(), 1);
        assert_eq!(find_deployment(&mut discovery), DeploymentId::default());
        discovery.rules.release_label(DEFAULT_MODEL_NAME, 2);
        assert_eq!(find_deployment(&mut discovery), DeploymentId::default());
    }

    #[test]
    fn a_flex_prompt_of_token_ids_can_be_hashed_for_a_version_that_joins_later() {
        let discovery = ModelDiscovery::new(&Config::default()).unwrap();
        let catalog = discovery.catalog.borrow();
        for (tier, expected_ids) in [("flex", &[1, 2, 3][..]), ("default", &[])] {
            let json = format!(r#"{{"prompt": [1, 2, 3], "service_tier": "{tier}"}}"#);
            let mut scanner = catalog.create_scanner(json.len());
            scanner.scan_frame(json.as_bytes()).unwrap();
            let body = scanner.finish();
            assert_eq!(body.has_all_token_ids(), tier == "flex");
            assert_eq!(body.token_ids.unwrap().ids, expected_ids);
        }
    }

    #[test]
    fn a_version_keeps_the_vocabulary_of_its_name_until_it_has_left() {
        let config = Config::default();
        let mut discovery = ModelDiscovery::new(&config).unwrap();
        discovery.update_startup(true);
        let worker = SocketAddr::from(([127, 0, 0, 1], 1)).into();
        discovery.entries[0].workers.push(worker);
        let new = config.get_deployment();
        let old = Deployment {
            version: Some("old".to_owned()),
            ..new.clone()
        };
        for (deployment, time) in [(&old, 1), (&new, 2)] {
            (discovery.rules).bind_label(&deployment.to_string(), deployment.get_id(), time);
        }
        discovery.rules.set_presence(old.get_id(), true);
        (discovery.rules).record_vocabulary_digest(old.get_id(), 7);
        let state = DeploymentState {
            deployment: new,
            is_ready: true,
            has_workers: true,
            share: 1.0,
            max_context_tokens: 0,
            decode_memories: Vec::new(),
            lacks_prefix_sharing: false,
        };
        for has_left in [false, true] {
            if has_left {
                discovery.rules.set_presence(old.get_id(), false);
            }
            discovery.set_deployment_states(&[state.clone()].into());
            let catalog = discovery.catalog.borrow();
            let model = &catalog.resolve_name(None).unwrap()[0];
            let expected = match has_left {
                true => (Some(model.vocabulary_digest), Some(3)),
                false => (Some(7), Some(1)),
            };
            let rank = discovery.rules.get_version_rank(&old.to_string());
            assert_eq!((catalog.find_vocabulary(None, model), rank), expected);
        }
    }

    #[test]
    fn a_version_without_workers_keeps_the_vocabulary_of_only_its_own_aliases() {
        let [mut old, mut new] = [("v1", "old"), ("v2", "new")].map(|(version, alias)| {
            let mut config = Config::default();
            config.model.version = Some(version.to_owned());
            config.model.aliases = vec![alias.to_owned(), "shared".to_owned()];
            ModelDiscovery::new(&config).unwrap()
        });
        for (entry, time) in [(&old.entries[0], 1), (&new.entries[0], 2)] {
            (old.rules).bind_label(&entry.deployment.to_string(), entry.id, time);
        }
        old.rules.set_presence(old.entries[0].id, true);
        (old.rules).record_vocabulary_digest(old.entries[0].id, 7);
        old.publish_catalog();
        new.rules.merge_rules(old.get_rules());
        let worker = SocketAddr::from(([127, 0, 0, 1], 1)).into();
        new.entries[0].workers.push(worker);
        new.publish_catalog();
        let catalog = new.catalog.borrow();
        let model = &catalog.resolve_name(None).unwrap()[0];
        assert_eq!(
            [None, Some("shared"), Some("new")].map(|name| catalog.find_vocabulary(name, model)),
            [7, 7, model.vocabulary_digest].map(Some)
        );
    }

    #[test]
    fn a_canary_without_workers_ranks_after_a_later_version() {
        let config = Config::default();
        let mut discovery = ModelDiscovery::new(&config).unwrap();
        discovery.update_startup(true);
        let [old, canary, new] = ["old", "canary", "new"].map(|version| Deployment {
            version: Some(version.to_owned()),
            ..config.get_deployment()
        });
        for (deployment, time) in [&old, &canary, &new].into_iter().zip(1..) {
            (discovery.rules).bind_label(&deployment.to_string(), deployment.get_id(), time);
        }
        discovery.rules.set_presence(canary.get_id(), true);
        (discovery.rules).record_vocabulary_digest(canary.get_id(), 7);
        let states = [old, new].map(|deployment| DeploymentState {
            deployment,
            is_ready: true,
            has_workers: true,
            share: 0.5,
            max_context_tokens: 0,
            decode_memories: Vec::new(),
            lacks_prefix_sharing: false,
        });
        discovery.set_deployment_states(&states.into());
        let rank = discovery.rules.get_version_rank(&canary.to_string());
        assert_eq!(rank, Some(4));
    }

    #[test]
    fn a_gateway_releases_another_format_of_its_own_label_once() {
        let config = Config::default();
        let mut discovery = ModelDiscovery::new(&config).unwrap();
        let (label, id) = (config.get_deployment().to_string(), discovery.entries[0].id);
        let own_format = discovery.own_format.unwrap();
        let mut scheduler_rules = TrafficRules::default();
        for expected_format in [None, Some(!own_format)] {
            scheduler_rules.bind_prompt_format(&label, id, !own_format, 1);
            discovery.rules.merge_rules(&scheduler_rules);
            discovery.release_stale_format();
            scheduler_rules.merge_rules(discovery.get_rules());
            assert_eq!(
                scheduler_rules.get_prompt_format(&label, id),
                expected_format
            );
        }
    }
}
