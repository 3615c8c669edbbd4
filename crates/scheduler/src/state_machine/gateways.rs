//! The connected gateways, and their admission credit. See `journal/admission-credit.md`.

use std::collections::BTreeMap;

use kvfleet_protocol::{AdmissionCredit, Message, NetworkCommand, NodeId, NodeInfo};

use crate::planner::Headroom;

struct Gateway {
    name: String,
    /// It has been granted its share of the current headroom.
    is_credit_current: bool,
}

#[derive(Default)]
pub(super) struct GatewayTable {
    gateways: BTreeMap<NodeId, Gateway>,
    headroom: Headroom,
}

impl GatewayTable {
    pub fn insert(&mut self, peer: &NodeInfo) {
        let gateway = Gateway {
            name: peer.name.clone(),
            is_credit_current: false,
        };
        self.gateways.insert(peer.id, gateway);
    }

    pub fn remove(&mut self, id: NodeId) {
        self.gateways.remove(&id);
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.gateways.contains_key(&id)
    }

    pub fn iter_names(&self) -> impl ExactSizeIterator<Item = &String> {
        self.gateways.values().map(|gateway| &gateway.name)
    }

    /// Returns the commands that send `message` to every gateway.
    pub fn broadcast_message(&self, message: Message) -> impl Iterator<Item = NetworkCommand> {
        (self.gateways.keys()).map(move |&id| NetworkCommand::Send(id, message.clone()))
    }

    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.headroom = headroom;
        for gateway in self.gateways.values_mut() {
            gateway.is_credit_current = false;
        }
    }

    /// Grants the gateway its share of the headroom, unless it has it. Shares are equal and each
    /// grant replaces the gateway's last, so no part of the headroom is granted twice.
    pub fn grant_credit(&mut self, id: NodeId) -> Option<NetworkCommand> {
        let gateway_count = self.gateways.len() as u64;
        if std::mem::replace(&mut self.gateways.get_mut(&id)?.is_credit_current, true) {
            return None;
        }
        let credit = AdmissionCredit {
            prefill_tokens: self.headroom.prefill_tokens / gateway_count,
            decode_tokens: self.headroom.decode_tokens / gateway_count,
            shed_tenants: self.headroom.shed_tenants.clone(),
            valid_for: AdmissionCredit::LIFETIME,
        };
        Some(NetworkCommand::Send(id, Message::Credit(Box::new(credit))))
    }

    pub fn grant_all_credits(&mut self) -> impl Iterator<Item = NetworkCommand> {
        let ids: Vec<_> = self.gateways.keys().copied().collect();
        ids.into_iter().filter_map(|id| self.grant_credit(id))
    }
}
