# With LMCache, a request that outlived its deletion record stored the document again

**Found by** a developer (a model), by reading. Script: `lmcache-request-outlives-record.py`.

**Symptom.** A request waited in a paused engine while its salt was deleted and the log dropped the record (`pool.max_idle_age=10s`).
It then stored its prompt in the pool, and a later request hit 512 tokens of it, in 3 of 3 deletions.

**Cause.** LMCache's keys have the epoch but no log position, and [an epoch returns](deletion-request-outlives-record.md) when its records are dropped.
The L1 tier is emptied only once, and the L2 adapter opens a scope of its own, which accepts the old epoch again.

**Fix.** Before a salted request stores anything over 2 s after its start or its last check, `StoreGuard` opens a new scope. If the epoch, the dropped records or
the rollback count differ, or the call fails, the store gets a unique salt that bypasses the pool. That includes the stores that lazy offloading defers,
which was not run. In the script, the request then adds no block and the later one misses, in 3 of 3 deletions; without a deletion it still hits.

**Rejected by reading.** The log's start in the keys would empty the pool for all salts at each truncation. The LMCache server cannot decide, because
its L2 adapter does not learn a store's request. A limit on a request's age needs `pool.max_idle_age`, which no client receives.

**Limit.** A store that reaches the pool over `pool.max_idle_age` after its check could still restore a document, so
[a generation in the keys](../engine-keys.md#lmcache-stores-that-outlive-a-deletions-record) replaced this fix and its test.

**A wrong guess.** A beam step or tool call that starts after its request's record was dropped seemed to count as a new request. It does not:
`DeletionLog::has_record_after` counts every dropped record as covering, so the scheduler reports the time at which it got the last of them, and
`open_scope_since` refuses the puts of an older request. `test_steps_that_start_after_their_deletion_record_is_dropped_store_nothing` shows
that for both connectors, with a real pool and mock engines, and passed without any change.

**Test.** `test_a_request_that_outlives_its_deletion_record_stores_no_shared_object` in `tests/engines/test_dropped_records.py`.

**Cost.** A check blocks vLLM's scheduler for one round trip through the LMCache server, and for at most 1 s a step. After a failed one, none is made until a new request
gets a scope or [a delay passes](chunk-lmcache-failed-check-disables-batch.md). A truncation ends the stores of all older salted requests. The engine keeps the salts of its last 131,072 requests. None of this was measured.
