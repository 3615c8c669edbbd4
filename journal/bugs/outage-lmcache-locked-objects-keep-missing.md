# After disconnects and a dropped record, LMCache keeps missing some prompts

**Found by** an independent tester (a model) of the connectors. Script: `lmcache-locked-objects-keep-missing.py`.

**Symptom.** Four clients repeated eight prompts that LMCache held, against `KvfleetLMCacheConnector`, and 40% of the requests had a timeout of
at most 200 ms. The log then dropped the record of an unrelated salt's deletion (`pool.max_idle_age=10s`). Six rounds of the eight prompts had
6, 8, 8, 8, 8 and 8 misses. Without disconnects they had 8, then none. These are the tester's figures, from one run.

**Cause.** A lookup locks its objects in the L1 tier, and only the allocation of blocks or the load releases them. LMCache's
`request_finished` does not, so a request that is aborted in between leaks its locks. The clearing retains locked objects, and
`_OutdatedObjectFilter` must hide them. No store can replace them, presumably until the locks expire.

**Fix.** The connector releases an aborted request's locks as LMCache does for an allocation without a load. The server ignores a release while the lookup runs,
so such a request keeps its tracker, and the engine runs steps, until the lookup ends. Four rounds had 8, 8, 8 and 8 misses before, and have 8, 0, 0 and 0
now, after each of two truncations. The first round misses because the script's pool also expires its blocks after 10 s.

By reading, a request with `prompt_logprobs` leaked its locks too, because vLLM scheduled it during its lookup. It now waits for the lookup
(`test_a_request_that_reads_no_cache_waits_for_its_lookup` in `tests/engines/test_lmcache_stores.py`).

**Rejected.** Serving the retained objects would undo deletions.

**Tests.** `test_an_aborted_request_releases_its_read_locks` and `test_a_request_that_is_aborted_during_its_lookup_releases_its_locks_afterwards`
in `tests/engines/test_lmcache_disconnects.py`, with a mock of the server's client.

**Cost.** An idle engine runs empty steps until the lookups of its aborted requests end. A request with `prompt_logprobs`
waits for a lookup whose hit it does not use.
