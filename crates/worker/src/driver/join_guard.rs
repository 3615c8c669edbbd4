//! Stops a refused worker before a restarted scheduler accepts it.
//!
//! A scheduler gives a label to the weights of the first worker that connects, and forgets that in a
//! restart. So only the scheduler processes that have refused a worker may accept it later.

use std::collections::BTreeMap;

use kvfleet_protocol::{Message, NetworkEvent, Role};

#[derive(Default)]
pub(super) struct JoinGuard {
    /// By scheduler name.
    incarnations: BTreeMap<String, u64>,
    has_joined: bool,
    /// The reason, until the worker first joins.
    refusal: Option<Box<str>>,
}

impl JoinGuard {
    /// Fails if the worker must exit without handling `event`.
    pub fn check_event(&mut self, event: &NetworkEvent) -> anyhow::Result<()> {
        match event {
            NetworkEvent::Received(scheduler, Message::JoinRefused(reason)) => {
                tracing::warn!(%scheduler, reason, "a scheduler has refused this worker");
                self.refusal = (!self.has_joined).then(|| reason.clone());
            }
            NetworkEvent::Received(_, Message::Ping(_)) => {
                (self.has_joined, self.refusal) = (true, None);
            }
            NetworkEvent::Connected { peer, .. } if peer.role == Role::Scheduler => {
                let previous = (self.incarnations).insert(peer.name.clone(), peer.incarnation);
                if let Some(reason) = &self.refusal
                    && previous.is_some_and(|previous| previous != peer.incarnation)
                {
                    anyhow::bail!(
                        "the scheduler {} has restarted while this worker was refused: {reason}",
                        peer.name
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }
}
