# An engine that pauses during a load copies other requests' chunks

**Found by** an independent tester (a model) of the LMCache fixes. Script: the tester's `shm-paused-load-copies-other-chunks.py`.

**Symptom.** The server has `--shm-name`, `--no-l1-use-lazy` and a read TTL of 5 s, none of which is a default. A CPU engine pauses for longer between `prepare_retrieve`
and its copy, while another salt fills L1. Its answer was wrong by 7.0 in log probability, and a follow-up put wrong chunks in the pool.
With the default TTL, two loads that were paused until their rank was reaped were recomputed, but by reading that depends on a race with the heartbeat.

**Cause.** LMCache reuses a slot once its read lock has expired. Its `commit_retrieve` succeeds without the lock, and the rank ignores the result.

**Fix.** [The mode is refused](../engine-keys.md#lmcaches-optional-modes). A repair would need both sides: the server must check the lock at the commit, and the rank must then fail the load.

**Test.** `test_a_server_with_shared_memory_exits` and `test_a_rank_refuses_a_server_that_offers_shared_memory`.

**Cost.** None.
