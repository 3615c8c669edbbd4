# An engine that pauses during a load copies other requests' chunks (open)

**Found by** an independent tester (a model) of the LMCache fixes. Script: the tester's `shm-paused-load-copies-other-chunks.py`.

**Symptom.** The server has `--shm-name`, `--no-l1-use-lazy` and a read TTL of 5 s, none of which is a default. A CPU engine pauses for longer between `prepare_retrieve`
and its copy, while another salt fills L1. Its answer was wrong by 7.0 in log probability, and a follow-up put wrong chunks in the pool.
With the default TTL, two loads that were paused until their rank was reaped were recomputed, but by reading that depends on a race with the heartbeat.

**Cause.** LMCache reuses a slot once its read lock has expired. Its `commit_retrieve` succeeds without the lock, and the rank ignores the result.

**Status.** No fix was tried, for lack of time. One needs both sides: the server must check the lock at the commit, and the rank must then fail the load.
The adapter could also refuse a server with shared memory.

**Test.** `test_a_load_from_shared_memory_fails_without_its_read_locks` is an expected failure. It covers the server's side only.

**Cost.** None.
