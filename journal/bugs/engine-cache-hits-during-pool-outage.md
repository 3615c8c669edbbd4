# An engine that could not reach the pool hit deleted blocks in its own cache

A lead of an independent tester (a model) of the engines' adapters, and then a known issue. It has no script.

**Symptom.** An engine behind a user's router is cut off from the schedulers, and serves a prompt. Its salt's deletion gets a 200. The same
prompt then hits the engine's cache.

**Cause.** Consecutive requests without a scope shared one random epoch, so that the cache worked without the pool.

**Fix.** Each such request has its own epoch, with all three adapters. It stores nothing in LMCache, where nobody could read it. Blocks from
before the outage hit again after it.

**Rejected.** Keeping the cache for requests without a salt leaves the bug for a tenant's deletion. An epoch that expires only shortens it. Making
deletions wait for engines would put pool clients on the roster, so that any stopped engine leaves deletions pending.

**Test.** `test_a_deletion_reaches_an_engine_without_the_pool`, `test_requests_without_a_scope_share_no_lmcache_objects`, and with a real server
`test_the_radix_cache_misses_only_during_an_outage`. That replaces `test_the_radix_cache_works_without_the_pool`, which asserted the hit, as
one line of `test_a_deletion_changes_the_keys_of_the_prefix_cache` did.

**Cost.** While no scheduler or no LMCache server answers, an engine computes every prompt in full, also for each step of a beam search. It is
then slower than without an adapter, by the prefill work that its own cache would have saved. That was not measured.
