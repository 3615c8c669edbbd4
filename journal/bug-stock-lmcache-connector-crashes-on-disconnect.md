# A disconnect during a load crashes vLLM with LMCache's own connector

**Status.** Open. `KvfleetLMCacheConnector` has [a fix](bug-connect-lmcache-client-disconnect-crashes-engine.md).

**Found by** an independent tester (a model) of the connectors. Script: the tester's `connect-lmcache-client-disconnect-crashes-engine.py`.

**Symptom.** Clients repeat prompts that only LMCache holds, and some disconnect during the load. vLLM exits at `assert req_id in self.requests`.

**Cause.** `LMCacheMPWorkerAdapter.get_finished` reports the aborted request both as sent and as received, and vLLM frees it at the first report.

**Fix.** None. Both sides of that call are outside kvfleet, whose adapter runs in the LMCache server. The vLLM plugin would have to
patch LMCache in engines that may not use kvfleet at all.

**Test.** `test_the_stock_connector_reports_an_aborted_load_once` in `tests/engines/test_lmcache_disconnects.py` is an expected failure.
It shows the two reports from LMCache's code, without a server.

**Cost.** None, since the code is unchanged.
