//! The salt of vLLM's own prefix cache, which no deletion erases and which has no expiry.

use std::sync::LazyLock;

use kvfleet_protocol::Prompt;

/// Stands for the cluster id while neither the gateway nor the worker knows one.
static PROCESS_SALT: LazyLock<u64> = LazyLock::new(rand::random);

/// Returns a salt that no prompt from before a deletion shares with one from after it. The first
/// key covers the tenant, the client's salt and the retained deletions, and the position the others.
///
/// vLLM caches every block of a request, so one with transient blocks has a salt of its own, from
/// its `request_nonce`. It loads its cached prefix from the pool.
pub(super) fn derive_cache_salt(prompt: &Prompt) -> String {
    let key = (prompt.chain.first()).map_or_else(rand::random, |key| u128::from_le_bytes(key.0));
    let position = prompt.log_position.clone().unwrap_or_default();
    let dropped_hash = position.hash_dropped_records(prompt.owner.scope)
        ^ position.cluster.map_or(*PROCESS_SALT, |_| 0);
    format!("{key:032x}{dropped_hash:016x}{:016x}", prompt.request_nonce)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kvfleet_model::build_prompt;
    use kvfleet_protocol::{CachePolicy, CacheScope, ClusterId, DeletionLog, LogView, Namespace};

    use super::*;

    fn derive_salt(cluster_id: u64, log: &DeletionLog, scope: CacheScope) -> String {
        let cluster = Some(ClusterId(cluster_id));
        let mut prompt = build_prompt(Namespace::default(), &[1; 32], 16);
        prompt.set_owner(log.get_owner(scope));
        prompt.log_position = Some(LogView { cluster, log }.get_position().into());
        derive_cache_salt(&prompt)
    }

    #[test]
    fn requests_share_a_salt_only_with_equal_policies_and_without_transient_blocks() {
        let derive_policy_salt = |is_memory_only, max_cached_tokens, request_nonce| {
            let mut prompt = build_prompt(Namespace::default(), &[1; 32], 16);
            prompt.cache_policy = CachePolicy {
                is_memory_only,
                max_cached_tokens,
            };
            prompt.bind_cache_policy(request_nonce, 16);
            derive_cache_salt(&prompt)
        };
        let salts = BTreeSet::from([
            derive_policy_salt(false, None, 0),
            derive_policy_salt(true, None, 0),
            derive_policy_salt(false, Some(16), 1),
            derive_policy_salt(false, Some(16), 2),
        ]);
        assert_eq!(salts.len(), 4);
        assert!(salts.contains(&derive_policy_salt(true, None, 0)));
    }

    #[test]
    fn a_deleted_salt_returns_neither_after_a_truncation_nor_with_a_new_log() {
        let (scope, tenant) = (CacheScope::new("a", Some("s")), CacheScope::new("a", None));
        let mut log = DeletionLog::default();
        let tenant_salt = derive_salt(1, &log, tenant);
        let mut salts = BTreeSet::from([derive_salt(1, &log, scope)]);
        log.append(7, CacheScope::new("a", Some("other")));
        assert!(salts.contains(&derive_salt(1, &log, scope)));
        log.append(7, scope);
        assert!(salts.insert(derive_salt(1, &log, scope)));
        log.truncate(&log.get_version().clone(), u64::MAX);
        assert!(salts.insert(derive_salt(1, &log, scope)));
        assert!(salts.insert(derive_salt(2, &DeletionLog::default(), scope)));
        assert_eq!(derive_salt(1, &log, tenant), tenant_salt);
    }
}
