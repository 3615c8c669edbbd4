//! Reads the deletion log of release 0.2.0. Integers are little-endian.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | issuer |
//! | 4 | index among the issuer's records |
//! | 1 | 0 for a deletion, 1 for a change of the roster |
//! | 16 | a deletion's tenant and salt |
//! | 4 + n | or a change's generation and worker name |
//!
//! The entries are framed as in [`super::file`]. No issuer has records of both kinds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Buf;
use kvfleet_protocol::{CacheScope, DeletionLog, TenantId};

use super::file::take_entry;

pub(super) const RELEASED_LOG_FILE_NAME: &str = "kvfleet-v2.deletions";

#[derive(Default)]
pub(super) struct ReleasedLog {
    /// The records keep their issuers and indices, and so the blocks keep their epochs.
    pub log: DeletionLog,
    pub generations_by_name: BTreeMap<Arc<str>, u32>,
}

impl ReleasedLog {
    /// Reads up to the first invalid entry.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let mut released = Self::default();
        while (take_entry(&mut bytes).and_then(|fields| released.add_entry(fields))).is_some() {}
        released
    }

    fn add_entry(&mut self, mut fields: &[u8]) -> Option<()> {
        let (issuer, index) = (fields.try_get_u64_le().ok()?, fields.try_get_u32_le().ok()?);
        if fields.try_get_u8().ok()? == 0 {
            let scope = CacheScope {
                tenant: TenantId(fields.try_get_u64_le().ok()?),
                salt: fields.try_get_u64_le().ok()?,
            };
            if self.log.get_version().get_index(issuer) == u64::from(index) {
                self.log.append(issuer, scope);
            }
        } else {
            let generation = fields.try_get_u32_le().ok()?;
            let name = str::from_utf8(fields).ok()?.into();
            let highest = self.generations_by_name.entry(name).or_default();
            *highest = generation.max(*highest);
        }
        Some(())
    }
}
