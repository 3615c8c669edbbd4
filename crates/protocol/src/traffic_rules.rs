//! What the schedulers keep of each label across restarts. Gateways relay it among them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::DeploymentId;

/// An operator's choice for one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TrafficRule {
    revision: u64,
    /// Its share of new sessions in millionths. `None` follows its capacity.
    share_millionths: Option<u32>,
}

/// The weights and settings that a label stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct LabelBinding {
    /// Only a release raises it.
    revision: u64,
    /// With the wall-clock time of the binding. The earliest is the greatest, so a scheduler that
    /// has lost its state cannot rebind a label.
    owner: Option<(Reverse<u64>, DeploymentId)>,
}

/// Registers for each label, which is the `Display` form of a [`crate::Deployment`]. A merge keeps the greater value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficRules {
    shares: BTreeMap<String, TrafficRule>,
    bindings: BTreeMap<String, LabelBinding>,
}

/// Returns whether `target` has changed.
fn merge_registers<T: Copy + Ord>(
    target: &mut BTreeMap<String, T>,
    source: &BTreeMap<String, T>,
) -> bool {
    let mut has_changed = false;
    for (label, value) in source {
        if target.get(label) < Some(value) {
            target.insert(label.clone(), *value);
            has_changed = true;
        }
    }
    has_changed
}

impl TrafficRules {
    pub fn is_empty(&self) -> bool {
        self.shares.is_empty() && self.bindings.is_empty()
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
            share_millionths: share.map(|share| (share * 1e6).round() as u32),
        };
        self.shares.insert(label.to_owned(), rule);
    }

    pub fn get_label_owner(&self, label: &str) -> Option<DeploymentId> {
        Some(self.bindings.get(label)?.owner?.1)
    }

    /// Has no effect on a label that has an owner.
    pub fn bind_label(&mut self, label: &str, id: DeploymentId, unix_milliseconds: u64) {
        let binding = self.bindings.entry(label.to_owned()).or_default();
        (binding.owner).get_or_insert((Reverse(unix_milliseconds), id));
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
    }
}
