# No probe follows a restart that only a rank notices (open)

**Found by** an independent tester (a model) of the vLLM plugin. Script: the tester's `probe-restart-seen-only-by-rank-stores-uncomputed-chunk.py`.

**Symptom.** An engine has LMCache's own connector. A restart of its server, of one to two heartbeat intervals, adds the adapter with `assume_fixed_weights`.
After a queued request with `prompt_logprobs`, a second engine answered 3 of 3 prompts wrongly, in both runs.

**Cause.** The rank's heartbeat failed and it registered again, but the scheduler's ping was answered in time. So the probe of
[the earlier fix](bug-stock-lmcache-stores-uncomputed-chunk.md) was not repeated.

**Status.** No further fix was tried. A periodic probe leaves a window, and makes every server without the adapter log errors. Correcting every
`LMCacheMPConnector` would close it, but changes engines that do not use kvfleet, and there was no time to test that. It remains to be tried.

**Test.** `test_the_plugin_corrects_the_stock_connector_after_an_unnoticed_restart` is an expected failure.

**Cost.** None.
