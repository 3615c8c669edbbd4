//! What the schedulers keep of each label across restarts. They exchange it, and gateways relay it among them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::DeploymentId;

/// Added to the time of a binding until a majority of the schedulers has saved it. So it loses to every
/// confirmed binding, however slow its clock is.
const PROVISIONAL_FLAG: u64 = 1 << 62;

/// An operator's choice for one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TrafficRule {
    revision: u64,
    /// Its share of new sessions in millionths. `None` follows its capacity.
    share_millionths: Option<u32>,
}

/// What a label stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct LabelBinding<T> {
    /// Only a release raises it.
    revision: u64,
    /// With the wall-clock time of the binding, and [`PROVISIONAL_FLAG`]. The earliest is the greatest.
    owner: Option<(Reverse<u64>, T)>,
}

impl<T> LabelBinding<T> {
    fn confirm_owner(&mut self) {
        if let Some((Reverse(time), _)) = &mut self.owner {
            *time &= !PROVISIONAL_FLAG;
        }
    }
}

/// Whether a version that lacks workers is in an outage, or has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Presence {
    revision: u64,
    /// It has run beside another version, and its workers have neither drained nor been replaced since.
    is_present: bool,
    /// Gateways add it to each revision.
    vocabulary_digest: Option<u64>,
}

/// What an operator asks of a label.
#[derive(Clone, Copy, Debug)]
pub enum RuleChange {
    SetShare(Option<f64>),
    ReleaseLabel,
}

/// One scheduler's rules, for another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleSync {
    pub rules: TrafficRules,
    /// The sender's latest round, or 0 if it asks for no answer.
    pub round: u64,
    /// The receiver's latest round whose rules the sender has merged.
    pub answered_round: u64,
    /// The same for those that it has saved.
    pub saved_round: u64,
}

fn convert_to_millionths(share: Option<f64>) -> Option<u32> {
    share.map(|share| (share * 1e6).round() as u32)
}

/// Registers for each label, which is the `Display` form of a [`crate::Deployment`]. A merge keeps the greater value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficRules {
    shares: BTreeMap<String, TrafficRule>,
    /// The weights and settings.
    bindings: BTreeMap<String, LabelBinding<DeploymentId>>,
    /// A digest of the tokenizer and the chat template, which the first gateway to load a deployment
    /// sets. It has the revision of the label's binding, so that a release covers it.
    #[serde(default)]
    prompt_formats: BTreeMap<DeploymentId, LabelBinding<u64>>,
    /// Lower bounds of [`Self::get_version_rank`], for the labels that have had no workers.
    #[serde(default)]
    min_ranks: BTreeMap<String, u64>,
    /// The aliases and adapters of each label that has had any, after a revision.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    other_names: BTreeMap<String, (u64, Vec<String>)>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    presences: BTreeMap<DeploymentId, Presence>,
    /// The directories of `gateway.response_store` that have had a write. An empty one of these lacks its volume.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    used_stores: BTreeSet<String>,
}

/// Returns whether `target` has changed.
fn merge_registers<K: Clone + Ord, T: Clone + Ord>(
    target: &mut BTreeMap<K, T>,
    source: &BTreeMap<K, T>,
) -> bool {
    let mut has_changed = false;
    for (label, value) in source {
        if target.get(label) < Some(value) {
            target.insert(label.clone(), value.clone());
            has_changed = true;
        }
    }
    has_changed
}

impl TrafficRules {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_fixed_share(&self, label: &str) -> Option<f64> {
        Some((f64::from(self.shares.get(label)?.share_millionths?) / 1e6).min(1.0))
    }

    /// Includes the labels whose share has been reset.
    pub fn iter_share_labels(&self) -> impl Iterator<Item = &String> {
        self.shares.keys()
    }

    /// `min_revision` is the wall-clock time, so that the rule also replaces ones that this node has not seen.
    pub fn set_fixed_share(&mut self, label: &str, share: Option<f64>, min_revision: u64) {
        let next_revision = self
            .shares
            .get(label)
            .map_or(0, |rule| rule.revision.saturating_add(1));
        let rule = TrafficRule {
            revision: next_revision.max(min_revision),
            share_millionths: convert_to_millionths(share),
        };
        self.shares.insert(label.to_owned(), rule);
    }

    pub fn get_label_owner(&self, label: &str) -> Option<DeploymentId> {
        Some(self.bindings.get(label)?.owner?.1)
    }

    /// Returns whether `id` owns the label, or may have owned it before a release.
    pub fn may_have_owned_label(&self, label: &str, id: DeploymentId) -> bool {
        self.get_label_owner(label) == Some(id) || self.get_binding_revision(label) > 0
    }

    /// Returns the wall-clock time at which the label got its owner.
    pub fn get_binding_time(&self, label: &str) -> Option<u64> {
        Some(self.bindings.get(label)?.owner?.0.0 & !PROVISIONAL_FLAG)
    }

    /// Orders the versions of a model by the start of their present periods with workers.
    pub fn get_version_rank(&self, label: &str) -> Option<u64> {
        let min_rank = self.min_ranks.get(label).copied().unwrap_or(0);
        Some(self.get_binding_time(label)?.max(min_rank))
    }

    /// Makes the rank of `label` greater than `rank`.
    pub fn raise_version_rank(&mut self, label: &str, rank: u64) {
        if self.get_version_rank(label) <= Some(rank) {
            (self.min_ranks).insert(label.to_owned(), rank.saturating_add(1));
        }
    }

    pub fn iter_bound_labels(&self) -> impl Iterator<Item = &String> {
        (self.bindings.iter()).filter_map(|(label, binding)| binding.owner.map(|_| label))
    }

    /// Returns the aliases and adapters with which a gateway last loaded `label`.
    pub fn get_other_names(&self, label: &str) -> &[String] {
        self.other_names.get(label).map_or(&[], |entry| &entry.1)
    }

    pub fn set_other_names(&mut self, label: &str, names: Vec<String>) {
        if self.get_other_names(label) != names {
            let entry = self.other_names.entry(label.to_owned()).or_default();
            *entry = (entry.0.saturating_add(1), names);
        }
    }

    pub fn is_present(&self, id: DeploymentId) -> bool {
        (self.presences.get(&id)).is_some_and(|presence| presence.is_present)
    }

    pub fn set_presence(&mut self, id: DeploymentId, is_present: bool) {
        let presence = self.presences.entry(id).or_default();
        *presence = Presence {
            revision: presence.revision.saturating_add(1),
            is_present,
            vocabulary_digest: None,
        };
    }

    /// Returns `None` unless the deployment is present.
    pub fn get_vocabulary_digest(&self, id: DeploymentId) -> Option<u64> {
        self.presences.get(&id)?.vocabulary_digest
    }

    /// Has no effect on a deployment that has a digest, or is not present.
    pub fn record_vocabulary_digest(&mut self, id: DeploymentId, digest: u64) {
        if let Some(presence) = (self.presences.get_mut(&id)).filter(|presence| presence.is_present)
        {
            presence.vocabulary_digest.get_or_insert(digest);
        }
    }

    pub fn has_used_store(&self, path: &str) -> bool {
        self.used_stores.contains(path)
    }

    /// Returns whether `path` is new.
    pub fn record_used_store(&mut self, path: &str) -> bool {
        !self.has_used_store(path) && self.used_stores.insert(path.to_owned())
    }

    /// The binding is provisional. Has no effect on a label that has an owner.
    pub fn bind_label(&mut self, label: &str, id: DeploymentId, unix_milliseconds: u64) {
        let binding = self.bindings.entry(label.to_owned()).or_default();
        (binding.owner).get_or_insert((Reverse(unix_milliseconds | PROVISIONAL_FLAG), id));
    }

    fn get_binding_revision(&self, label: &str) -> u64 {
        self.bindings
            .get(label)
            .map_or(0, |binding| binding.revision)
    }

    /// `id` is a deployment with `label`.
    pub fn get_prompt_format(&self, label: &str, id: DeploymentId) -> Option<u64> {
        let binding = (self.prompt_formats.get(&id))
            .filter(|binding| binding.revision >= self.get_binding_revision(label))?;
        Some(binding.owner?.1)
    }

    /// Like [`Self::bind_label`].
    pub fn bind_prompt_format(
        &mut self,
        label: &str,
        id: DeploymentId,
        digest: u64,
        unix_milliseconds: u64,
    ) {
        if self.get_prompt_format(label, id).is_none() {
            let binding = LabelBinding {
                revision: (self.prompt_formats.get(&id))
                    .map_or(0, |binding| binding.revision)
                    .max(self.get_binding_revision(label)),
                owner: Some((Reverse(unix_milliseconds | PROVISIONAL_FLAG), digest)),
            };
            self.prompt_formats.insert(id, binding);
        }
    }

    /// The label keeps its weights and settings.
    pub fn release_prompt_format(&mut self, id: DeploymentId) {
        if let Some(binding) = self.prompt_formats.get_mut(&id) {
            (binding.revision, binding.owner) = (binding.revision.saturating_add(1), None);
        }
    }

    /// Returns these rules without provisional bindings, if they have any.
    pub fn confirm_bindings(&self) -> Option<Self> {
        let mut rules = self.clone();
        (rules.bindings.values_mut()).for_each(LabelBinding::confirm_owner);
        (rules.prompt_formats.values_mut()).for_each(LabelBinding::confirm_owner);
        (rules != *self).then_some(rules)
    }

    /// Returns whether `change` would undo a rule or a binding from after `unix_milliseconds`.
    pub fn has_later_change(
        &self,
        label: &str,
        change: RuleChange,
        unix_milliseconds: u64,
    ) -> bool {
        match change {
            RuleChange::SetShare(share) => self.shares.get(label).is_some_and(|rule| {
                rule.revision > unix_milliseconds
                    && rule.share_millionths != convert_to_millionths(share)
            }),
            RuleChange::ReleaseLabel => self.get_binding_time(label) > Some(unix_milliseconds),
        }
    }

    /// `min_revision` is as in [`Self::set_fixed_share`].
    pub fn release_label(&mut self, label: &str, min_revision: u64) {
        let binding = self.bindings.entry(label.to_owned()).or_default();
        binding.revision = binding.revision.saturating_add(1).max(min_revision);
        binding.owner = None;
    }

    /// Returns whether `other` had a newer rule.
    pub fn merge_rules(&mut self, other: &Self) -> bool {
        merge_registers(&mut self.shares, &other.shares)
            | merge_registers(&mut self.bindings, &other.bindings)
            | merge_registers(&mut self.prompt_formats, &other.prompt_formats)
            | merge_registers(&mut self.min_ranks, &other.min_ranks)
            | merge_registers(&mut self.other_names, &other.other_names)
            | merge_registers(&mut self.presences, &other.presences)
            | (other.used_stores.iter())
                .fold(false, |is_new, path| self.record_used_store(path) | is_new)
    }
}
