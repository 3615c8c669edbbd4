# A disconnect during a load crashed vLLM with LMCache's own connector

**Found by** an independent tester (a model) of the connectors. Script: the tester's `connect-lmcache-client-disconnect-crashes-engine.py`.

**Symptom.** Clients repeat prompts that only LMCache holds, and some disconnect during the load. vLLM exits at `assert req_id in self.requests`.

**Cause.** `LMCacheMPWorkerAdapter.get_finished` reports the aborted request both as sent and as received, and vLLM frees it at the first report.

**Fix.** [The fix of `KvfleetLMCacheConnector`](connect-lmcache-client-disconnect-crashes-engine.md) moved to `LMCacheCorrectionMixin`, which the package's vLLM plugin
adds to every `LMCacheMPConnector`. A new script repeated the case on a real CPU engine, which exited at that assertion before the fix. After it, the engine
survived 1,063 disconnects in 30 s, gave 442 right answers and freed all its blocks. So did one with a `MultiConnector`, one with LMCache 0.5.3 and one with
`KvfleetLMCacheConnector`, with similar counts.

**Open: engines without the package.** Both sides of that call run in the engine, and no reply of the server prevents the second report.

**Test.** `test_the_stock_connector_reports_an_aborted_load_once` in `tests/engines/test_lmcache_disconnects.py`. Its case without the plugin is an expected failure.

**Cost.** The scheduler keeps the ids of the loading requests, also in engines that do not use the pool.
