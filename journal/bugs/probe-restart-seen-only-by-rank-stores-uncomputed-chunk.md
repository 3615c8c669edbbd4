# No probe followed a restart that only a rank noticed

**Found by** an independent tester (a model) of the vLLM plugin. Script: the tester's `probe-restart-seen-only-by-rank-stores-uncomputed-chunk.py`.

**Symptom.** An engine has LMCache's own connector. A restart of its server, of one to two heartbeat intervals, adds the adapter with `assume_fixed_weights`.
After a queued request with `prompt_logprobs`, a second engine answered 3 of 3 prompts wrongly, in both runs.

**Cause.** The rank's heartbeat failed and it registered again, but the scheduler's ping was answered in time. So the probe of
[the earlier fix](stock-lmcache-stores-uncomputed-chunk.md) was not repeated.

**Fix.** The plugin corrects every `LMCacheMPConnector`, and the probe is gone. A periodic probe would have left a window.
A new script repeated the case with two real CPU engines, their servers and a pool: 3 of 3 answers were wrong by 0.3 to 1.5 before the fix, and none after it.

**Test.** `test_the_plugin_corrects_every_stock_connector` in `tests/engines/test_lmcache_stores.py`, whose connector reaches no server.

**Cost.** The correction also runs in engines that have the package but do not use the pool.
