# A salt's second deletion missed LMCache's blocks in a `MultiConnector`

Found by an independent tester (a model) of the LMCache corrections. The script is `finds/plugin-multi-connector-second-deletion-misses.py`.

**Symptom.** An engine had `KvfleetPoolConnector` and LMCache's own connector. After a deletion, a prompt and a second deletion, 4 of the salt's 12 blocks stayed in the pool.

**Cause.** After a deletion, kvfleet's connectors replace `request.cache_salt` to make vLLM's prefix cache unreachable. LMCache stored under that derived salt, which no client deletes.

**Fix.** The plugin refuses at start a `MultiConnector` that has one of kvfleet's connectors and also another of them or an `LMCacheMPConnector`, at any depth.
The script therefore ends at the engine's start.

**Rejected by reading.** Giving LMCache the client's salt would cover only this pair. Two of kvfleet's connectors would still overwrite each other's salts.

**Test.** `test_two_pool_writers_are_refused` and `test_other_combinations_are_accepted` in `tests/engines/test_vllm_multi_connector.py`.

**Cost.** The pair is also refused if its LMCache server does not use the pool, which an engine cannot tell. No manual has offered `MultiConnector`.
