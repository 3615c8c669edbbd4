# A restart of the LMCache server between two heartbeats blocks vLLM (open)

**Found by** an independent tester (a model) of the connectors' latest fixes. Script: the tester's `chunk-lmcache-quick-restart-hangs-engine.py`.

**Symptom.** The server was killed and listened again before a heartbeat failed. The next request of a CPU engine had no answer within 45 s, and in one run a step
blocked for 148 s, until the tester stopped it. LMCache's own connector shows it too. GPUs were not run.

**Cause.** It is in LMCache. A rank registers again only after a failed ping, and the server answers the ping of an unknown rank with success.
Its `prepare_store` then raises and sends no reply, so by reading the rank waits for `lmcache.mp.mq_timeout` (300 s).

**No fix was tried.** The adapter could make the server fail the ping of an unknown rank, but a store before the next ping would still block.
That needs error replies in LMCache's transport. `docs/python.md` says how to restart a server.

**Test.** `test_a_rank_registers_again_with_a_server_that_does_not_know_it` in `tests/engines/test_lmcache_stores.py` is an expected failure.

**A second trigger.** Another independent tester (a model) of the plugin restarted the server before an engine's first store, with either connector
(`probe-restart-before-first-store-hangs-engine.py`). The length of that outage does not matter, because a rank's heartbeat starts with its first store or load.
It has no test of its own.
