# A client that disconnected during an LMCache load crashed the engine

Found by an independent tester (a model) of the connectors. The script is `finds/connect-lmcache-client-disconnect-crashes-engine.py`.

**Symptom.** Clients repeated prompts that only LMCache held, and 30% disconnected within 150 ms. vLLM exited at `assert req_id in self.requests`.

**Cause.** LMCache reports a request that is aborted during its load both as sent and as received. vLLM frees it at the first report, when the load may still write to its blocks.

**Fix.** `KvfleetLMCacheConnector` tells its ranks which requests were aborted during a load, and they report only the end of that load.

**Rejected by reading.** Dropping the first of two reports would leak blocks, because LMCache sometimes sends only one while its server is unhealthy.

**Limit.** LMCache's own connector needs [the package's plugin](stock-lmcache-connector-crashes-on-disconnect.md).

**Test.** `test_lmcache_reports_an_aborted_request_once` in `tests/engines/test_vllm_steps.py`.

**Cost.** The metadata of the step after such an abort has one more set.
