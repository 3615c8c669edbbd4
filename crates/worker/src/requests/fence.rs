//! Keeps attempts from sharing or storing blocks under keys from before a deletion.

use std::sync::Arc;

use kvfleet_protocol::{AbortReason, BlockOwner, LogPosition, LogView, Prompt, RejectionReason};

use super::gateways::{AttemptEnd, RequestKey};
use super::{Context, Requests};
use crate::engine::Engine;

/// The latest position of the log at which an attempt's epoch is known to be current.
#[derive(Clone)]
pub(super) struct EpochFence {
    owner: BlockOwner,
    position: Arc<LogPosition>,
}

impl EpochFence {
    /// Checks `prompt` against the worker's log, and gives it that log's position. An engine
    /// derives the salt of its own cache from that position.
    pub fn admit_prompt(prompt: &mut Arc<Prompt>, view: LogView) -> Result<Self, RejectionReason> {
        let (owner, mut position) = (prompt.owner, view.get_position());
        if let Some(known) = &prompt.log_position {
            if view.is_obsolete(owner, known) || view.lacks_truncation(owner, known) {
                return Err(RejectionReason::ObsoleteEpoch);
            }
            position.cluster = position.cluster.or(known.cluster);
            position.bounds.end.merge(&known.bounds.end);
        }
        let position = Arc::new(position);
        if prompt.log_position.as_ref() != Some(&position) {
            Arc::make_mut(prompt).log_position = Some(position.clone());
        }
        Ok(Self { owner, position })
    }

    /// Follows a change of the log. Returns whether a deletion covers the attempt although the
    /// store would take its blocks for those of a new request.
    fn follow_log(&mut self, view: LogView) -> bool {
        if view.is_obsolete(self.owner, &self.position) {
            return !view.log.is_covered(Some(self.owner));
        }
        let position = Arc::make_mut(&mut self.position);
        position.cluster = position.cluster.or(view.cluster);
        position.bounds.end.merge(view.log.get_version());
        false
    }
}

impl Requests {
    /// After a change of the log, aborts the covered attempts that could still store prompt blocks
    /// under keys that are valid again. Their gateways continue them under other keys.
    pub fn fence_attempts<E: Engine>(&mut self, context: &mut Context<E>) {
        let view = context.blocks.get_store().get_log_view();
        let prefill = (self.prefill.iter_attempts_mut())
            .map(|(id, attempt)| (RequestKey::Prefill(id), attempt));
        let decode = (self.decode.iter_waiting_attempts_mut())
            .map(|(id, attempt)| (RequestKey::Decode(id), attempt));
        let keys = (prefill.chain(decode))
            .filter_map(|(key, attempt)| attempt.fence.follow_log(view).then_some(key));
        for key in Vec::from_iter(keys) {
            // With this reason, a prefill does not continue for the workers that await its blocks.
            self.cancel_request(
                context,
                key,
                AttemptEnd::Aborted(AbortReason::ObsoleteEpoch),
            );
        }
    }
}
