# After disconnects and a dropped record, LMCache keeps missing some prompts

**Status.** Open. It loses hits only.

**Found by** an independent tester (a model) of the connectors. Script: the tester's `outage-lmcache-locked-objects-keep-missing.py`.

**Symptom.** Four clients repeated eight prompts that LMCache held, against `KvfleetLMCacheConnector`, and 40% of the requests had a timeout of
at most 200 ms. The log then dropped the record of an unrelated salt's deletion (`pool.max_idle_age=10s`). Six rounds of the eight prompts had
6, 8, 8, 8, 8 and 8 misses. Without disconnects they had 8, then none. These are the tester's figures, from one run.

**Cause** (by reading). A lookup locks its objects in the L1 tier, and only the allocation of blocks or the load releases them. LMCache's
`request_finished` does not, so a request that is aborted in between leaks its locks. The clearing retains locked objects, and
`_OutdatedObjectFilter` must hide them. No store can replace them, presumably until the locks expire.

**Fix.** None was tried, for lack of time. The connector could call `free_lookup_locks` for an aborted request. That would not suffice while
the request's prefetch is running, because the server then ignores the call. Serving the retained objects would undo deletions.

**Test.** `test_an_aborted_request_releases_its_read_locks` in `tests/engines/test_lmcache_disconnects.py` is an expected failure.
It shows the missing release with a mock of the server's client, not the misses.

**Cost.** None, since the code is unchanged.
