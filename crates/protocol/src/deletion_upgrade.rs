//! How a salt's deletion covers what workers up to release 0.3.0 stored.
//!
//! They stored pool values with salt 0, whatever their salt, and applied a salt's record without
//! erasing them. Their disks do not show whether a block is older than a record. So any salt's
//! record covers all of its tenant's blocks with salt 0 from such a worker.

use crate::{BlockOwner, CacheScope, DeletionLog, TenantId};

impl BlockOwner {
    pub fn with_salt(mut self, salt: u64) -> Self {
        self.scope.salt = salt;
        self
    }
}

impl DeletionLog {
    /// Returns the owner for blocks that a release up to 0.3.0 stored with `owner`, and may be values of any salt.
    ///
    /// `has_values` says that their size is not the model's.
    pub fn convert_released_owner(&self, owner: BlockOwner, has_values: bool) -> BlockOwner {
        let ambiguous = owner.with_salt(CacheScope::AMBIGUOUS_SALT);
        match owner.scope.salt {
            0 | CacheScope::UNKNOWN_SALT | CacheScope::AMBIGUOUS_SALT
                if self.may_have_deleted_salt(owner.scope.tenant) =>
            {
                // The log covers any other epoch than its own. Unlike the stored epoch, this one
                // does not match again once the record is truncated.
                let epoch = !self.get_epoch(ambiguous.scope);
                BlockOwner { epoch, ..ambiguous }
            }
            0 if has_values && !self.is_covered(Some(ambiguous)) => {
                self.get_owner(owner.with_salt(CacheScope::UNKNOWN_SALT).scope)
            }
            0 => ambiguous,
            _ => owner,
        }
    }

    /// A truncated record may be that of any tenant's salt.
    fn may_have_deleted_salt(&self, tenant: TenantId) -> bool {
        let get_epoch = |salt| self.get_epoch(CacheScope { tenant, salt });
        get_epoch(CacheScope::AMBIGUOUS_SALT) != get_epoch(0)
            || self.get_bounds().start.count_records() > 0
    }
}
