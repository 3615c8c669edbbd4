//! The connected gateways.

use std::collections::BTreeMap;

use kvfleet_protocol::{Message, NetworkCommand, NodeId, NodeInfo};

#[derive(Default)]
pub(super) struct GatewayTable {
    names: BTreeMap<NodeId, String>,
}

impl GatewayTable {
    pub fn insert(&mut self, peer: &NodeInfo) {
        self.names.insert(peer.id, peer.name.clone());
    }

    pub fn remove(&mut self, id: NodeId) {
        self.names.remove(&id);
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.names.contains_key(&id)
    }

    pub fn iter_names(&self) -> impl ExactSizeIterator<Item = &String> {
        self.names.values()
    }

    /// Returns the commands that send `message` to every gateway.
    pub fn broadcast_message(&self, message: Message) -> impl Iterator<Item = NetworkCommand> {
        (self.names.keys()).map(move |&id| NetworkCommand::Send(id, message.clone()))
    }
}
