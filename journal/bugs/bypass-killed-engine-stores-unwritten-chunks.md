# An engine that was killed during a store put unwritten chunks in the pool

Found by an independent tester (a model) of the LMCache fixes. The script is `finds/bypass-killed-engine-stores-unwritten-chunks.py`.

**Symptom.** An LMCache server had `--shm-name NAME --no-l1-use-lazy`, and a CPU engine was killed between `prepare_store` and `commit_store`. After the server had reaped it, another server's engine hit 1,792 tokens and answered wrongly.

**Cause.** LMCache's `_release_entry` commits the pending write reservations of a reaped or unregistered rank.

**Fix.** In a server with kvfleet's adapter, `discard_abandoned_writes` removes those pending writes without a commit. The reservations then expire. They are not freed at once, because a reaped rank may only be paused, and would overwrite the buffers' next objects.

**Test.** `test_the_pending_writes_of_a_removed_rank_are_not_committed` in `tests/engines/test_lmcache_restarts.py`.

**Cost.** Until `--l1-write-ttl-seconds` (600 by default) have passed, those chunks occupy L1 memory and that server cannot store them.

**Not tested.** By reading, a rank that resumes a store after more than that TTL can still write to a buffer that LMCache has reused.
