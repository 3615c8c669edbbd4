//! The connected gateways, and their admission credit. See `journal/admission-credit.md`.

use std::collections::BTreeMap;

use kvfleet_protocol::{AdmissionCredit, DeploymentId, Message, NetworkCommand, NodeId};

use super::Outputs;
use crate::planner::Headroom;

#[derive(Default)]
pub(super) struct GatewayTable {
    /// Whether each has been granted its share of the current headroom.
    gateways: BTreeMap<NodeId, bool>,
    headrooms: Vec<(DeploymentId, Headroom)>,
}

impl GatewayTable {
    pub fn insert(&mut self, id: NodeId) {
        self.gateways.insert(id, false);
    }

    pub fn remove(&mut self, id: NodeId) {
        self.gateways.remove(&id);
    }

    pub fn get_count(&self) -> usize {
        self.gateways.len()
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.gateways.contains_key(&id)
    }

    /// Returns the commands that send `message` to every gateway.
    pub fn broadcast_message(&self, message: Message) -> impl Iterator<Item = NetworkCommand> {
        (self.gateways.keys()).map(move |&id| NetworkCommand::Send(id, message.clone()))
    }

    pub fn set_headroom(&mut self, headrooms: Vec<(DeploymentId, Headroom)>) {
        self.headrooms = headrooms;
        (self.gateways.values_mut()).for_each(|has_share| *has_share = false);
    }

    /// Grants the gateway its share of the headroom, unless it has it. Shares are equal and each
    /// grant replaces the gateway's last, so no part of the headroom is granted twice.
    pub fn grant_credit(&mut self, id: NodeId, outputs: &mut Outputs) {
        let gateway_count = self.gateways.len() as u64;
        if self
            .gateways
            .get_mut(&id)
            .is_none_or(|has_share| std::mem::replace(has_share, true))
        {
            return;
        }
        for &(deployment, ref headroom) in &self.headrooms {
            let credit = AdmissionCredit {
                deployment,
                prefill_tokens: headroom.prefill_tokens / gateway_count,
                prefill_context_tokens: headroom.prefill_context_tokens,
                worker_tokens_per_second: headroom.worker_tokens_per_second,
                decode_tokens: headroom.decode_tokens / gateway_count,
                shed_tenants: headroom.shed_tenants.clone(),
                valid_for: AdmissionCredit::LIFETIME,
            };
            outputs.push_back(NetworkCommand::Send(id, Message::Credit(Box::new(credit))));
        }
    }

    pub fn grant_all_credits(&mut self, outputs: &mut Outputs) {
        let ids: Vec<_> = self.gateways.keys().copied().collect();
        ids.into_iter()
            .for_each(|id| self.grant_credit(id, outputs));
    }
}
