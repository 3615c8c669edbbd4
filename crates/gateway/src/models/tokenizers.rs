//! The tokenizers of all models, whose caches follow one history of deletions.

use std::sync::{Arc, Weak};

use kvfleet_config::Config;
use kvfleet_protocol::CacheScope;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::requests::{DeletedScopes, Resumption};
use crate::tokenizer::{DeletionHistory, Tokenizer, TokenizerFiles};

/// Lists a tokenizer for as long as a model or a request holds it, so that no cache misses a deletion.
#[derive(Default)]
pub(crate) struct Tokenizers {
    deletions: Arc<DeletionHistory>,
    /// Each with a hash of all that it was built from.
    entries: Mutex<Vec<([u8; 32], Weak<Tokenizer>)>>,
}

impl Tokenizers {
    /// Models with equal files and settings share a tokenizer. Blocks while it builds one.
    pub(super) fn get_or_build(
        &self,
        files: &TokenizerFiles,
        config: &Config,
    ) -> anyhow::Result<Arc<Tokenizer>> {
        let inputs = serde_json::to_vec(&(files, &config.api, config.model.block_tokens))?;
        let digest: [u8; 32] = Sha256::digest(inputs).into();
        let existing = (self.entries.lock().iter())
            .filter(|(entry_digest, _)| *entry_digest == digest)
            .find_map(|(_, tokenizer)| tokenizer.upgrade());
        if let Some(tokenizer) = existing {
            return Ok(tokenizer);
        }
        let tokenizer = Arc::new(Tokenizer::from_files(
            files,
            config,
            self.deletions.clone(),
        )?);
        let mut entries = self.entries.lock();
        entries.retain(|(_, tokenizer)| tokenizer.strong_count() > 0);
        entries.push((digest, Arc::downgrade(&tokenizer)));
        Ok(tokenizer)
    }

    fn list_tokenizers(&self) -> Vec<Arc<Tokenizer>> {
        (self.entries.lock().iter())
            .filter_map(|(_, tokenizer)| tokenizer.upgrade())
            .collect()
    }

    pub fn count_deletion_batches(&self) -> u64 {
        self.deletions.get_batch_count()
    }

    /// Lets the retries of `resumption`, which no deletion covers, cache their token ids.
    pub fn record_verified_resumption(&self, scope: CacheScope, resumption: Resumption) {
        self.deletions.record_verified_resumption(scope, resumption);
    }

    /// Blocks while it scans the caches.
    pub fn forget_scopes(&self, deleted: &DeletedScopes) {
        // Recorded before the list is taken, so that a tokenizer that joins later caches none of them.
        match deleted.has_unknown_scopes {
            true => self.deletions.record_all_scopes(),
            false => self.deletions.record_scopes(&deleted.scopes),
        }
        for tokenizer in self.list_tokenizers() {
            match deleted.has_unknown_scopes {
                true => tokenizer.prompt_builder.forget_all_scopes(),
                false => (tokenizer.prompt_builder).forget_scopes(deleted.scopes.clone()),
            }
        }
    }

    /// Removes the segments that no prompt has used during the last `max_scan_count` calls.
    pub fn expire_segments(&self, max_scan_count: u32) {
        for tokenizer in self.list_tokenizers() {
            tokenizer.prompt_builder.expire_segments(max_scan_count);
        }
    }
}
