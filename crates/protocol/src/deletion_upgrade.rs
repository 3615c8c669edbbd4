//! How a salt's deletion covers what workers up to release 0.3.0 stored.
//!
//! They store pool values with salt 0, whatever their salt, and apply a salt's record without
//! erasing them. So a record that a later release has issued covers all of its tenant's blocks with
//! salt 0 from such a worker, whether they were stored before or after it. A record of 0.3.0 covers
//! them on each worker that receives it after its upgrade.

use crate::{BlockOwner, CacheScope, DeletionLog, TenantId};

/// The top 16 bits of every issuer since release 0.4.0. Earlier issuers are random. The tag is part
/// of the issuer because nodes of 0.3.0 drop any new field when they save or forward a record.
const ISSUER_TAG: u64 = 0xD040;
const ISSUER_TAG_SHIFT: u32 = 48;

/// Returns the issuer of a scheduler process, from the low 48 bits of `seed`.
pub fn create_issuer(seed: u64) -> u64 {
    ISSUER_TAG << ISSUER_TAG_SHIFT | seed & ((1 << ISSUER_TAG_SHIFT) - 1)
}

/// Returns whether the salts' records of `issuer` cover [`CacheScope::AMBIGUOUS_SALT`].
pub(crate) fn is_issuer_tagged(issuer: u64) -> bool {
    issuer >> ISSUER_TAG_SHIFT == ISSUER_TAG
}

impl BlockOwner {
    pub fn with_salt(mut self, salt: u64) -> Self {
        self.scope.salt = salt;
        self
    }
}

impl DeletionLog {
    /// Returns whether a worker of release 0.3.0 may hold deleted values of `tenant`.
    pub fn covers_released_values(&self, tenant: TenantId) -> bool {
        let owner = self.get_owner(CacheScope { tenant, salt: 0 });
        self.is_covered(Some(owner.with_salt(CacheScope::AMBIGUOUS_SALT)))
            || self.has_truncated_tagged_record()
    }

    /// Returns whether the log retains a record of release 0.3.0 or earlier for a salt of `tenant`.
    /// The epoch of [`CacheScope::AMBIGUOUS_SALT`] omits exactly those.
    pub fn has_released_salt_record(&self, tenant: TenantId) -> bool {
        let get_epoch = |salt| self.get_epoch(CacheScope { tenant, salt });
        get_epoch(CacheScope::UNKNOWN_SALT) != get_epoch(CacheScope::AMBIGUOUS_SALT)
    }

    /// Returns the owner for blocks that a worker of release 0.3.0 stored with `owner`.
    ///
    /// `has_values` says that their size is not the model's. `is_log_applied` says that a later
    /// release has held them since before this log truncated its records.
    pub fn convert_released_owner(
        &self,
        owner: BlockOwner,
        has_values: bool,
        is_log_applied: bool,
    ) -> BlockOwner {
        let ambiguous = owner.with_salt(CacheScope::AMBIGUOUS_SALT);
        match owner.scope.salt {
            0 | CacheScope::UNKNOWN_SALT | CacheScope::AMBIGUOUS_SALT
                if !is_log_applied && self.covers_released_values(owner.scope.tenant) =>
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

    fn has_truncated_tagged_record(&self) -> bool {
        (self.get_bounds().start.iter_indices()).any(|(issuer, _)| is_issuer_tagged(issuer))
    }
}
