# With LMCache, `/pause?mode=keep` got a 500 while any request existed

**Found by** an independent tester (a model) of the clients and adapters. Script: the tester's `adapter-lmcache-pause-keep-fails.py`.

**Symptom.** With one running request, the pause failed with "Failed to reset the KV connector cache", 3 of 3 times, and no retry could succeed.

**Cause.** `reset_cache` reported a failure while LMCache tracked any request, because a tracker keeps its old salt.

**Fix.** [Such a reset now has the effect of a reload](reload-failed-reset-stores-old-blocks.md): old trackers neither load nor store, and a preempted request gets
new keys. It therefore reports success. The script's three pauses succeed.

**Test.** `test_a_preempted_lmcache_request_gets_the_new_keys[reset_cache]` in `tests/engines/test_vllm_active_reloads.py`.

**Cost.** As for a reload: each later request's blocks are hashed twice.
