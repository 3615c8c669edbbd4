//! Resolves the model names of clients.

use std::sync::Arc;

use http::StatusCode;
use kvfleet_protocol::DeploymentId;
use smallvec::SmallVec;

use super::ServedModel;
use crate::error::ApiError;
use crate::parsing::BodyScanner;
use crate::requests::Refusal;

/// The models that have one name. Never empty.
pub(crate) type Versions = SmallVec<[Arc<ServedModel>; 2]>;

pub(super) fn is_label_of(label: &str, model_name: &str) -> bool {
    (label.strip_prefix(model_name))
        .is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('@'))
}

pub(super) struct UnreachableDeployment {
    pub id: DeploymentId,
    pub label: String,
    /// As in the traffic rules.
    pub vocabulary_digest: Option<u64>,
    /// Its aliases and adapters. They are recorded with `vocabulary_digest`, and may be incomplete without it.
    pub other_names: Vec<String>,
}

/// A snapshot of the models. A request uses one snapshot from its first byte on.
pub(crate) struct ModelCatalog {
    /// Never empty. The first `live_count` have connected workers.
    pub(super) models: Vec<Arc<ServedModel>>,
    pub(super) live_count: usize,
    /// The model of a request that names none. Without it, a cluster's only base model is.
    pub(super) default_name: Option<String>,
    /// A deployment with workers is being loaded, so any name may be about to appear.
    pub is_loading: bool,
    /// The gateway has never been ready, so it may not know the workers of any name.
    pub(super) is_starting: bool,
    /// The deployments with workers or in an outage, the oldest first. The order is the same at every gateway.
    pub(super) binding_order: Vec<DeploymentId>,
    /// Those of `binding_order` to which this gateway has no connection.
    pub(super) unreachable_deployments: Vec<UnreachableDeployment>,
    /// Labels that had workers before this gateway started, and may get them back.
    pub(super) earlier_labels: Vec<String>,
    /// The aliases and adapters of those that lack workers.
    pub(super) earlier_names: Vec<String>,
    /// The cluster may have answered with [`DeploymentId::default`].
    pub(super) may_have_had_default_deployment: bool,
    /// The most tokens of one request that each deployment's workers can hold, where that is known.
    pub(super) worker_limits: Vec<(DeploymentId, u32)>,
}

impl ModelCatalog {
    /// Returns the most tokens of a prompt and its answer that both `model` and its workers allow.
    pub fn get_context_limit(&self, model: &ServedModel) -> u32 {
        (self.worker_limits.iter())
            .filter(|(deployment, _)| *deployment == model.deployment)
            .fold(
                model.config.model.context_limit,
                |limit, &(_, max_tokens)| limit.min(max_tokens),
            )
    }

    /// Returns a model of the deployment with [`DeploymentId::to_tag`] `tag`, unless several have it.
    pub fn find_by_tag(&self, tag: u16) -> Option<&Arc<ServedModel>> {
        let mut models = (self.models.iter()).filter(|model| model.deployment.to_tag() == tag);
        (models.next()).filter(|first| models.all(|other| other.deployment == first.deployment))
    }

    /// Returns the models with workers, or all if none has any.
    pub fn get_listed_models(&self) -> &[Arc<ServedModel>] {
        match self.live_count {
            0 => &self.models,
            live_count => &self.models[..live_count],
        }
    }

    /// Returns the names of [`Self::get_listed_models`], each once.
    pub fn list_names(&self) -> Vec<&str> {
        let mut names = Vec::new();
        for model in self.get_listed_models() {
            for name in model.config.model.iter_served_names() {
                if !names.contains(&name) {
                    names.push(name);
                }
            }
        }
        names
    }

    /// Returns the versions of `name` that have workers, the oldest first. If none has, it returns one that
    /// had, so that the request is validated and then refused as unavailable.
    pub fn resolve_name(&self, name: Option<&str>) -> Result<Versions, ApiError> {
        let name = name.map_or_else(|| self.get_default_name(), Ok)?;
        let has_name = |model: &&Arc<ServedModel>| model.config.model.has_served_name(name);
        let (live_models, departed_models) = self.models.split_at(self.live_count);
        let mut versions: Versions = live_models.iter().filter(has_name).cloned().collect();
        versions.sort_by_key(|model| self.find_order_index(model.deployment));
        if versions.is_empty() {
            versions.extend(departed_models.iter().rfind(has_name).cloned());
        }
        match (versions.is_empty(), self.is_loading || self.is_starting) {
            (false, _) => Ok(versions),
            (true, true) => Err(ApiError {
                message:
                    "the request was refused: the gateway is still loading the cluster's models"
                        .into(),
                ..Refusal::Unavailable.into()
            }),
            (true, false) if self.has_earlier_label(name) => Err(ApiError {
                message: format!(
                    "the request was refused: no worker serves model {name:?} at present"
                ),
                ..Refusal::Unavailable.into()
            }),
            (true, false) => Err(ApiError::reject(
                StatusCode::NOT_FOUND,
                "model_not_found",
                format!(
                    "model {name:?} does not exist; this cluster serves {:?}",
                    self.list_names()
                ),
            )),
        }
    }

    fn find_order_index(&self, deployment: DeploymentId) -> Option<usize> {
        self.binding_order.iter().position(|&id| id == deployment)
    }

    /// Returns the vocabulary digest of the oldest version of `name`, or `None` if this gateway does not
    /// know it. `first` is the first result of [`Self::resolve_name`].
    pub fn find_vocabulary(&self, name: Option<&str>, first: &ServedModel) -> Option<u64> {
        let first_name = &first.config.model.name;
        let name = name.unwrap_or(first_name);
        for other in &self.unreachable_deployments {
            let id = &other.id;
            if self.find_order_index(*id) >= self.find_order_index(first.deployment) {
                break;
            }
            let mut models =
                (self.models.iter().filter(|model| model.deployment == *id)).peekable();
            let may_have_name = match other.vocabulary_digest {
                Some(_) => is_label_of(&other.label, name),
                None => is_label_of(&other.label, first.parent.as_ref().unwrap_or(first_name)),
            } || other.other_names.iter().any(|other| other == name);
            if models.peek().is_none() && may_have_name {
                return other.vocabulary_digest;
            }
            if let Some(model) = models.find(|model| model.config.model.has_served_name(name)) {
                return Some(model.vocabulary_digest);
            }
        }
        Some(first.vocabulary_digest)
    }

    /// Returns the deployment of an `x-cache-epoch` that names none. That is the default one, except that
    /// release 0.4.0 named none at all. `versions` is a result of [`Self::resolve_name`].
    pub fn find_unnamed_deployment(&self, versions: &Versions) -> DeploymentId {
        let is_unreachable = |name: &String| {
            (self.unreachable_deployments.iter()).any(|other| is_label_of(&other.label, name))
        };
        match &versions[..] {
            [model]
                if !self.may_have_had_default_deployment
                    && !is_unreachable(
                        model.parent.as_ref().unwrap_or(&model.config.model.name),
                    ) =>
            {
                model.deployment
            }
            _ => DeploymentId::default(),
        }
    }

    fn has_earlier_label(&self, name: &str) -> bool {
        (self.earlier_labels.iter()).any(|label| is_label_of(label, name))
            || self.earlier_names.iter().any(|other| other == name)
    }

    fn get_default_name(&self) -> Result<&str, ApiError> {
        if let Some(name) = &self.default_name {
            return Ok(name);
        }
        let models = self.get_listed_models();
        let name = &models[0].config.model.name;
        (models.iter())
            .all(|model| model.parent.is_some() || model.config.model.name == *name)
            .then_some(name.as_str())
            .ok_or_else(|| {
                ApiError::reject_value(format!(
                    "`model` is missing, but this cluster serves several: {:?}",
                    self.list_names()
                ))
            })
    }

    /// `model` may follow the prompt in a body. So the scanner hashes token ids for the first model,
    /// and keeps them if another one would scan them differently.
    pub fn create_scanner(&self, expected_bytes: usize) -> BodyScanner<'_> {
        let first = &self.models[0];
        let mut scanner = BodyScanner::new(&first.config.model, expected_bytes)
            .with_decoder(&first.tokenizer.decoder)
            .with_flex_ids();
        for other in &self.models[1..] {
            scanner.add_model(other.config.model.context_limit, !other.scans_like(first));
        }
        scanner
    }
}
