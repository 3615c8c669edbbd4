//! Which scopes were deleted while a request was being prepared.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use kvfleet_protocol::CacheScope;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::requests::Resumption;

/// Scopes share buckets, which bounds the memory. A collision only leaves one text uncached.
const BUCKET_COUNT: usize = 1 << 14;
/// Beyond this count, the verified resumptions are forgotten, which costs each one more retry.
const MAX_VERIFIED_RESUMPTIONS: usize = 1 << 12;

/// A scope, and the epoch token of a resumption that has one.
type ResumptionKey = (CacheScope, Option<Option<u64>>);

/// Also returns the age of a resumption without a token, and otherwise zero.
fn create_resumption_key(scope: CacheScope, resumption: Resumption) -> (ResumptionKey, Duration) {
    match resumption {
        Resumption::WithToken(token)
        | Resumption::Resubmitted(token)
        | Resumption::Restarted(token) => ((scope, Some(token)), Duration::ZERO),
        Resumption::WithoutResponse { elapsed } => ((scope, None), elapsed),
    }
}

/// Numbers the batches of deletions from 1. The first stands for the deletions before the gateway's
/// start, and covers all scopes.
pub(crate) struct DeletionHistory {
    batch_count: AtomicU64,
    /// For each bucket, the last batch that deleted one of its scopes.
    last_batches: Box<[AtomicU64]>,
    /// The resumptions that no deletion covered, each with its age and the `batch_count` at that time.
    verified_resumptions: Mutex<FxHashMap<ResumptionKey, (Duration, u64)>>,
}

impl Default for DeletionHistory {
    fn default() -> Self {
        Self {
            batch_count: AtomicU64::new(1),
            last_batches: (0..BUCKET_COUNT).map(|_| AtomicU64::new(1)).collect(),
            verified_resumptions: Mutex::default(),
        }
    }
}

impl DeletionHistory {
    pub fn get_batch_count(&self) -> u64 {
        self.batch_count.load(SeqCst)
    }

    /// No deletion in the gateway's log covers `resumption`. The caller must own that log, from which every batch comes.
    pub fn record_verified_resumption(&self, scope: CacheScope, resumption: Resumption) {
        let (key, age) = create_resumption_key(scope, resumption);
        let mut resumptions = self.verified_resumptions.lock();
        if resumptions.len() >= MAX_VERIFIED_RESUMPTIONS {
            resumptions.clear();
        }
        resumptions.insert(key, (age, self.get_batch_count()));
    }

    /// Returns the number of batches that are known not to cover `resumption`. Tokenizing precedes the check of a
    /// request, so only the check of an earlier attempt can tell.
    pub fn count_excluded_batches(&self, scope: CacheScope, resumption: Resumption) -> u64 {
        let (key, age) = create_resumption_key(scope, resumption);
        // A check that depends on the age accepts only half of the time for which the log keeps a record.
        (self.verified_resumptions.lock().get(&key))
            .filter(|(verified_age, _)| age <= verified_age.saturating_mul(2))
            .map_or(0, |&(_, batch_count)| batch_count)
    }

    pub fn record_scopes(&self, scopes: &[CacheScope]) {
        self.record_batch(scopes.iter().map(|&scope| self.get_bucket(scope)));
    }

    pub fn record_all_scopes(&self) {
        self.record_batch(self.last_batches.iter());
    }

    /// Returns whether a batch after the first `batch_count` may cover `scope`.
    pub fn is_deleted_after(&self, batch_count: u64, scope: CacheScope) -> bool {
        let scopes = [scope, CacheScope { salt: 0, ..scope }];
        (scopes.iter()).any(|&scope| self.get_bucket(scope).load(SeqCst) > batch_count)
    }

    fn record_batch<'a>(&self, buckets: impl Iterator<Item = &'a AtomicU64>) {
        let number = self.batch_count.fetch_add(1, SeqCst) + 1;
        buckets.for_each(|bucket| _ = bucket.fetch_max(number, SeqCst));
    }

    fn get_bucket(&self, scope: CacheScope) -> &AtomicU64 {
        &self.last_batches[FxBuildHasher.hash_one(scope) as usize % BUCKET_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_config::Config;
    use kvfleet_protocol::Namespace;

    use super::*;
    use crate::tokenizer::{TextInput, TextKind, Tokenizer};

    #[test]
    fn a_check_excludes_only_earlier_deletions_and_only_for_similar_resumptions() {
        let (history, scope) = (DeletionHistory::default(), CacheScope::new("a", Some("x")));
        let may_be_covered = |scope, resumption| {
            history.is_deleted_after(history.count_excluded_batches(scope, resumption), scope)
        };
        let [young, old] = [1, 3].map(|seconds| Resumption::WithoutResponse {
            elapsed: Duration::from_secs(seconds),
        });
        let [current, obsolete] = [2, 1].map(|token| Resumption::WithToken(Some(token)));
        history.record_scopes(&[scope]);
        for (verified, other) in [(young, old), (current, obsolete)] {
            history.record_verified_resumption(scope, verified);
            assert!(!may_be_covered(scope, verified) && may_be_covered(scope, other));
            assert!(may_be_covered(CacheScope::new("a", Some("y")), verified));
        }
        history.record_scopes(&[CacheScope::new("a", None)]);
        assert!(may_be_covered(scope, young) && may_be_covered(scope, current));
    }

    #[test]
    fn a_text_that_is_tokenized_during_its_deletion_is_not_cached() {
        let scope = CacheScope::new("a", Some("x"));
        for (deleted, is_covered) in [
            (Some(scope), true),
            (Some(CacheScope::new("a", None)), true),
            (None, true),
            (Some(CacheScope::new("a", Some("y"))), false),
        ] {
            let builder = Tokenizer::load(&Config::default()).unwrap().prompt_builder;
            let start_prompt = || {
                let text = "word ".repeat(20_000);
                builder.start_prompt(
                    TextInput::new(text, TextKind::Raw, false),
                    Namespace::default(),
                    scope,
                )
            };
            let (mut started, batch_count) = (start_prompt(), builder.count_deletion_batches());
            assert!(builder.advance_prompt(&mut started, 1).unwrap().is_none());
            match deleted {
                Some(deleted) => builder.forget_scopes(vec![deleted]),
                None => builder.forget_all_scopes(),
            }
            // A request can be admitted before its chat is rendered.
            let mut rendered_later = start_prompt();
            rendered_later.deletion_batch_count = batch_count;
            let prompts = [started, rendered_later]
                .map(|mut text| builder.advance_prompt(&mut text, usize::MAX).unwrap());
            assert_eq!(builder.get_cached_segment_count() == 0, is_covered);
            let expected = builder
                .advance_prompt(&mut start_prompt(), usize::MAX)
                .unwrap();
            assert_eq!(prompts, [expected.clone(), expected]);
            assert!(builder.get_cached_segment_count() > 0);
        }
    }
}
