# A deleted salt hit vLLM's prefix cache again

**Found by** an independent tester (a model), in the area of vLLM. Script: `deletions/vllm-deleted-salt-hits-engine-cache.py`.

**How it showed.** Once the log had dropped a salt's record, the deleted document hit in both engines.

**Cause.** vLLM's `cache_salt` was the prompt's first key, which returns with the epoch (`deletion-request-outlives-record.md`).
The engine's cache has no expiry. A new log, after the loss of the old one, also brought back the keys of deleted tenants.

**Fix.** The salt also has a hash of the cluster's id and, for a salted request, of the log's start on the worker. A request from
before a deletion has a start without the record, and a later one with the same key has a start beyond it. A worker rejects a
request whose gateway has dropped a record of the salt that the worker lacks or retains. Without a cluster id, a random value
of the worker's process takes its place.

**Tests.** `a_deleted_salt_returns_neither_after_a_truncation_nor_with_a_new_log` in `crates/worker/src/driver/vllm/cache_salt.rs`,
and `a_reservation_is_rejected_if_its_keys_may_name_deleted_blocks` in `crates/worker/tests/state_machine/deletion.rs`.

**Cost.** After each truncation, at most 16 in one `pool.max_idle_age`, salted requests miss the engine's own cache and load their
blocks from the pool. A long truncation advances in steps, each with that effect. Upgrading a worker does the same once for all requests.
