# LMCache's lazy offloading stored blocks of new weights under the keys of the old ones

**Found by** an independent tester (a model) of the connectors' latest fixes. Script: the tester's `chunk-lmcache-lazy-offload-stores-new-weights.py`.

**Symptom.** An engine with `lmcache.mp.lazy_offload` changed its weights in a worker extension, reset its caches while idle, and ran the same prompts again.
A second engine with the old weights then loaded 256 tokens for 5 of 6 prompts, and its log probabilities were wrong by 8 to 10.

**Cause.** A deferred store keeps its salt, and LMCache validates it only by the hashes of its block ids. The reset of an idle engine kept vLLM's hashes,
so a recomputed prompt that got its earlier block ids made the store valid again.

**Fix.** With lazy offloading, every reset changes the block hashes, as `reload_weights` does. In the script the second engine then loads nothing, and all six answers are right.

**Test.** `test_an_lmcache_reset_invalidates_the_hashes_of_deferred_stores` in `tests/engines/test_vllm_active_reloads.py`.

**Cost.** After such a reset, each request's blocks are hashed twice. That was not measured.
