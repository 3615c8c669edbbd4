//! A scheduler's questions to other nodes about a request, and their answers so far.

use std::collections::VecDeque;

use kvfleet_protocol::{LookupBody, LookupFinding, LookupMessage, Message, NetworkCommand, NodeId};

/// A further lookup replaces the oldest one.
const MAX_LOOKUP_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct LookupReply {
    pub node_name: String,
    /// Absent until the node answers.
    pub findings: Option<Vec<LookupFinding>>,
}

pub(crate) struct LookupTarget {
    pub gateway: NodeId,
    /// Absent if the question is for the gateway itself.
    pub scheduler: Option<NodeId>,
    pub name: String,
}

#[derive(Default)]
pub(crate) struct Lookups {
    last_number: u64,
    lookups: VecDeque<(u64, Vec<(NodeId, LookupReply)>)>,
}

impl Lookups {
    /// Returns the lookup's number.
    pub fn start_lookup(
        &mut self,
        body: &LookupBody,
        targets: impl Iterator<Item = LookupTarget>,
        outputs: &mut VecDeque<NetworkCommand>,
    ) -> u64 {
        self.last_number += 1;
        let number = self.last_number;
        let send_question = |target: LookupTarget| {
            let message = LookupMessage {
                number,
                relay_peer: target.scheduler,
                body: body.clone(),
            };
            outputs.push_back(NetworkCommand::Send(
                target.gateway,
                Message::Lookup(message.into()),
            ));
            let reply = LookupReply {
                node_name: target.name,
                findings: None,
            };
            (target.scheduler.unwrap_or(target.gateway), reply)
        };
        if self.lookups.len() == MAX_LOOKUP_COUNT {
            self.lookups.pop_front();
        }
        self.lookups
            .push_back((number, targets.map(send_question).collect()));
        number
    }

    pub fn record_answer(&mut self, number: u64, node: NodeId, findings: &[LookupFinding]) {
        if let Some((_, replies)) = self.lookups.iter_mut().find(|lookup| lookup.0 == number)
            && let Some((_, reply)) = replies.iter_mut().find(|reply| reply.0 == node)
        {
            reply.findings = Some(findings.to_vec());
        }
    }

    /// Returns `None` once newer lookups have replaced it.
    pub fn get_replies(&self, number: u64) -> Option<Vec<LookupReply>> {
        let (_, replies) = self.lookups.iter().find(|lookup| lookup.0 == number)?;
        Some(replies.iter().map(|(_, reply)| reply.clone()).collect())
    }
}
