# LMCache's own connector put a chunk in the pool before it was computed

**Found by** an independent tester (a model) of the clients and adapters, by reading. Scripts: `stock-lmcache-prompt-logprobs-stores-uncomputed-chunk.py`
and `stock-lmcache-failed-load-stores-uncomputed-chunk.py`, which are the tester's with `LMCacheMPConnector` and `assume_fixed_weights`.

**Symptom.** A second engine hit 1,024 tokens in the pool, and its log probabilities were wrong by 2.0 to 6.1, for 3 of 3 prompts in each script.

**Cause.** LMCache [counts a discarded hit as computed](bug-adapter-lmcache-prompt-logprobs-stores-uncomputed-chunk.md). Only `KvfleetLMCacheConnector`
corrected that. The eviction of a preempted request's uncomputed blocks was likewise active only with kvfleet's connectors.

**Fix.** When vLLM's scheduler creates an `LMCacheMPConnector`, the package's plugin sends a probe to each of its servers, and again after each outage. Only a server whose adapter
has `assume_fixed_weights` confirms it, and the plugin then installs both corrections. Both scripts then get the right answers for all three prompts.
A first version probed only at the start, and `stock-lmcache-server-gains-adapter.py` then got 3 wrong answers of 3 after a restart added the adapter.
It now gets none. The preemption was not run with this connector.

| Rejected by reading | Reason |
| --- | --- |
| Correct every `LMCacheMPConnector` | It changes engines that do not use kvfleet, with any release of LMCache. |
| Wait for the probe's answer | A server without an extension sends none, so its engines would start later. |
| Check the chunk in the adapter | It receives a key and bytes, and an uncomputed block holds an earlier request's valid numbers. |
| Refuse the stores of engines without the plugin | It ends the only use of `assume_fixed_weights`. |

**Limit.** The bug is LMCache's, and remains where no code of kvfleet runs in the engine. By reading, it also remains in vLLM's copy of the connector.

**Tests.** `test_the_plugin_corrects_the_stock_connector_only_if_it_stores_in_the_pool` in `tests/engines/test_lmcache_stores.py`.
The case without the plugin in `test_a_chunk_is_stored_in_the_step_that_completes_it` is an expected failure.

**Cost.** A server without the adapter logs one unknown operation at each start and recovery of an engine that has the package.
