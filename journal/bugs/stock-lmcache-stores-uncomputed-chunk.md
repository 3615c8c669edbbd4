# LMCache's own connector put a chunk in the pool before it was computed

**Found by** an independent tester (a model) of the clients and adapters, by reading. Scripts: `stock-lmcache-prompt-logprobs-stores-uncomputed-chunk.py`
and `stock-lmcache-failed-load-stores-uncomputed-chunk.py`, which are the tester's with `LMCacheMPConnector` and `assume_fixed_weights`.

**Symptom.** A second engine hit 1,024 tokens in the pool, and its log probabilities were wrong by 2.0 to 6.1, for 3 of 3 prompts in each script.

**Cause.** LMCache [counts a discarded hit as computed](adapter-lmcache-prompt-logprobs-stores-uncomputed-chunk.md). Only `KvfleetLMCacheConnector`
corrected that. The eviction of a preempted request's uncomputed blocks was likewise active only with kvfleet's connectors.

**Fix.** The package's vLLM plugin adds `LMCacheCorrectionMixin` to every `LMCacheMPConnector`, including vLLM's copy, subclasses and the parts of a
`MultiConnector`, and activates that eviction. The mixin only lowers LMCache's count to vLLM's, so an engine that does not use kvfleet loses no computed chunk.
If a release of LMCache has other attributes, the mixin logs a warning and leaves the count alone.

Two earlier versions corrected an engine only after its server had confirmed a probe. The first probed at the engine's start, and missed a restart that added the adapter.
The second also probed after an outage, and missed [a restart that only a rank noticed](probe-restart-seen-only-by-rank-stores-uncomputed-chunk.md).

| Real CPU engines | With the probe | Now |
| --- | --- | --- |
| A queued request with `prompt_logprobs`, and a server without the adapter | 3 of 3 answers wrong, by 0.7 to 1.2 | 0 of 3 |
| The same with LMCache 0.5.6 | Not run | 0 of 3 |
| LMCache 0.5.3, or no LMCache | Not run | The engine starts and answers |

vLLM's copy has only a unit test. With LMCache 0.5.7.post1 it fails at its start with a `TypeError`, also without the plugin.
The failed load was not run again after the probe's removal, and the preemption was never run with this connector.

**Open: engines without the package.** No code of kvfleet runs in them, and the server cannot identify all their invalid stores. By reading, two histories send it the
same calls with the same keys, and differ only in bytes that it cannot check without the model:

- A request has a local hit and stores those chunks. The hit's blocks were computed, or a preemption under the priority policy left them uncomputed.
- The server completes a load, and the request stores its next chunk. The rank accepted the load, or discarded it because its heartbeat had just failed.

A server that admits the first history of each pair also admits the second.

| Rejected by reading | Reason |
| --- | --- |
| Check the chunk in the adapter | An uncomputed block holds an earlier request's valid numbers. |
| Refuse the stores of a request that did not load its hit | It would cover `prompt_logprobs`, but neither pair above. With eager prefetch the lookup lacks the local hit, so it would also refuse the later turns of ordinary conversations. An L2 adapter sees no request, so it needs patches of LMCache's GPU transfers, which were never run. |
| Refuse the stores of engines without the plugin | Release 0.3.0 documents that any connector can use the pool with `assume_fixed_weights`. |

**Tests.** `test_the_plugin_corrects_every_stock_connector` and `test_the_plugin_accepts_an_unknown_release_of_lmcache` in `tests/engines/test_lmcache_stores.py`.
The case without the plugin in `test_a_chunk_is_stored_in_the_step_that_completes_it` is an expected failure.

**Cost.** Every engine with the package and an `LMCacheMPConnector` runs one more loop over each step's requests, which was not measured.
