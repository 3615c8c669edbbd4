# A consumer never registered with its restarted LMCache server

**Found by** an independent tester (a model) of the LMCache corrections. Script: the tester's `plugin-consumer-never-registers-again.py`.

**Symptom.** The server of a lone `kv_consumer` engine restarted before the engine's first load. None of 12 prompts in the pool hit during 60 s.

**Cause.** LMCache starts a rank's heartbeat at its first transfer, and only the heartbeat registers a rank again. A consumer never stores, and its lookups miss while it is unregistered.

**Fix.** `KvfleetLMCacheConnector` starts the heartbeat at its first step. LMCache's own connector is unchanged, because its engines
[bypass the pool](plugin-restart-shares-old-weights.md) after such a restart anyway.

**Test.** `test_a_step_without_transfers_starts_the_heartbeat` in `tests/engines/test_lmcache_restarts.py`.

**Cost.** One ping per rank and heartbeat interval, from the first request instead of the first transfer.
