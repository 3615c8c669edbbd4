//! Blocks that enter the store as home copies without an acquisition.

use kvfleet_protocol::{
    BlockOwner, CacheScope, Chain, LogPosition, Payload, PoolScope, Retention, Timestamp,
};
use kvfleet_store::{Insertion, ReservedBytes, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PutError {
    #[error("the worker cannot evict enough DRAM for the blocks")]
    OutOfMemory,
    #[error("the worker is draining")]
    Draining,
    #[error("the blocks extend past the end of their chain")]
    OutsideChain,
    #[error("a deletion of the tenant or the salt may cover the blocks")]
    Deleted,
}

/// DRAM for a pool client's values in flight, until `handle_put` or `cancel_put`.
#[derive(Debug)]
#[must_use]
pub struct Put {
    reserved: ReservedBytes,
    owner: BlockOwner,
    /// Where `owner` was current, for a pool client's values.
    position: Option<LogPosition>,
}

impl Put {
    pub(super) fn new(owner: BlockOwner) -> Self {
        let reserved = ReservedBytes::default();
        Self {
            reserved,
            owner,
            position: None,
        }
    }

    /// Reserves `byte_count` bytes for blocks that any later deletion of `scope` covers.
    pub(super) fn reserve<P: Payload>(
        now: Timestamp,
        store: &mut Store<P>,
        scope: CacheScope,
        byte_count: u64,
    ) -> Result<Self, PutError> {
        let mut put = Self::new(store.get_deletion_log().get_owner(scope));
        put.owner.is_salted_value = scope.has_salt();
        put.position = Some(store.get_log_view().get_position());
        let result = store.reserve(now, byte_count, &mut put.reserved);
        result.map(|()| put).map_err(|_| PutError::OutOfMemory)
    }

    /// Makes the deletions since the start of the client's request cover the put.
    pub fn with_request_scope(mut self, scope: Option<PoolScope>) -> Self {
        if let Some(scope) = scope {
            (self.owner.epoch, self.position) = (scope.epoch, Some(scope.position));
        }
        self
    }

    /// Checks a pool client's blocks, the last of which is before `end_index`.
    pub(super) fn check_blocks<P: Payload>(
        &mut self,
        store: &Store<P>,
        chain: &Chain,
        end_index: usize,
    ) -> Result<(), PutError> {
        if end_index > chain.len() {
            return Err(PutError::OutsideChain);
        }
        let view = store.get_log_view();
        if let Some(position) = &mut self.position {
            view.advance_scope(&mut self.owner, position);
        }
        // A worker that has not joined the scope's cluster may lack a deletion that is complete.
        let may_be_deleted = |position: &LogPosition| {
            (position.cluster.is_some() && view.cluster.is_none())
                || view.is_obsolete(self.owner, position)
        };
        if view.log.is_covered(Some(self.owner))
            || self.position.as_ref().is_some_and(may_be_deleted)
            || store.has_covered_blocks(chain)
            || !store.can_cache()
        {
            return Err(PutError::Deleted);
        }
        Ok(())
    }

    pub(super) fn insert_blocks<P: Payload>(
        mut self,
        now: Timestamp,
        store: &mut Store<P>,
        chain: &Chain,
        first_index: u32,
        blocks: &[P],
        retention: Retention,
    ) -> Result<(), PutError> {
        let insertion = Insertion {
            chain,
            first_index,
            payloads: blocks,
            owner: Some(self.owner),
            retention,
        };
        let result = store.insert(now, insertion, &mut self.reserved);
        self.release(store);
        result.map_err(|_| PutError::OutOfMemory)
    }

    pub(super) fn release<P: Payload>(self, store: &mut Store<P>) {
        store.release(self.reserved);
    }
}
