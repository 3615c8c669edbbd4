# A disconnect during another part's load crashed an engine with LMCache

Found by an independent tester (a model) of the LMCache corrections. The script is `finds/plugin-multi-connector-disconnect-crashes-engine.py`.

**Symptom.** With a `MultiConnector` of `KvfleetPoolConnector` and `LMCacheMPConnector`, vLLM exited at `assert req_id in self.requests` within 4 disconnects.

**Cause.** [The correction](stock-lmcache-connector-crashes-on-disconnect.md) recorded only LMCache's own loads. LMCache reported the request as sent, and the other part as received.

**Fix.** It also records each request that waits for a load although LMCache got no external tokens for it.
The script's pair is [refused at start](multi-connector-second-deletion-misses.md), but any other asynchronous loader needs this fix.
With that refusal removed from a copy of the package, the script gave 1,024 answers during 240 disconnects.

**Test.** `test_lmcache_does_not_report_a_request_that_another_part_loads` in `tests/engines/test_vllm_multi_connector.py`.

**Cost.** Two comparisons for each admitted request.
