# After a cache reset that vLLM refused, old blocks were saved under the new keys

**Found by** a developer (a model), by reading [the fix for reloads](reload-running-request-stores-old-blocks.md). Script: `failed-reset-stores-old-blocks.py`.

**Symptom.** A worker extension changed the weights while a request ran. `/reset_prefix_cache?reset_external=true` returned `success: false`, a longer prompt
ran, and a reset of vLLM's own cache then succeeded. That prompt hit the pool and got wrong tokens, in 3 of 3 changes with each of the two connectors.

**Cause.** vLLM calls the connector's `reset_cache` even if allocated blocks prevent its own reset. The connector changed only the pool's keys, so
running requests and hits in vLLM's cache saved KV of the old weights under them. `reload_weights` was not affected: its hook had already stopped both.

**Fix.** While a block is allocated, or LMCache tracks a request, a reset has the effect of a reload. The script then gets the right tokens in 6 of 6 changes.

**Rejected.** Treating every reset as a reload would change the block hashes in vLLM's KV events after each pause or sleep.

**Tests.** `test_a_reset_that_keeps_vllms_cache_saves_no_old_block`, `test_a_running_lmcache_request_stores_nothing_after_a_reset` and
`test_an_lmcache_reset_changes_the_block_hashes_if_vllm_keeps_its_cache` in `tests/engines/test_vllm_active_reloads.py`.

**Cost.** After such a reset, the running requests save no more, and each later request's blocks are hashed twice. That was not measured.
