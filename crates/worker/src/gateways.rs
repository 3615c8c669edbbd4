//! The connected gateways and their liveness.

use std::collections::VecDeque;

use kvfleet_protocol::{Message, NetworkCommand, NodeId, Timestamp, TokenBatch};
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use crate::Output;

slotmap::new_key_type! {
    pub(crate) struct GatewayId;
}

pub(crate) struct Gateway {
    pub node: NodeId,
    pub attempt_count: u32,
    pub last_received_at: Timestamp,
    pub last_sent_at: Timestamp,
    /// Filled and sent within one decode step.
    pub batch: TokenBatch,
}

impl Gateway {
    pub fn send<P>(&mut self, now: Timestamp, message: Message, outputs: &mut VecDeque<Output<P>>) {
        self.last_sent_at = now;
        outputs.push_back(Output::Network(NetworkCommand::Send(self.node, message)));
    }
}

#[derive(Default)]
pub(crate) struct Gateways {
    pub entries: SlotMap<GatewayId, Gateway>,
    ids: FxHashMap<NodeId, GatewayId>,
}

impl Gateways {
    pub fn insert(&mut self, now: Timestamp, node: NodeId) {
        self.ids.entry(node).or_insert_with(|| {
            self.entries.insert(Gateway {
                node,
                attempt_count: 0,
                last_received_at: now,
                last_sent_at: now,
                batch: TokenBatch::default(),
            })
        });
    }

    pub fn find(&self, node: NodeId) -> Option<GatewayId> {
        self.ids.get(&node).copied()
    }

    pub fn remove(&mut self, node: NodeId) {
        if let Some(id) = self.ids.remove(&node) {
            self.entries.remove(id);
        }
    }

    pub fn send_token_batches<P>(&mut self, now: Timestamp, outputs: &mut VecDeque<Output<P>>) {
        for gateway in self
            .entries
            .values_mut()
            .filter(|gateway| !gateway.batch.runs.is_empty())
        {
            // Copies have the exact size, and the batch keeps its capacity.
            let message = Message::Tokens(gateway.batch.clone());
            gateway.batch.runs.clear();
            gateway.batch.tokens.clear();
            gateway.send(now, message, outputs);
        }
    }
}
