# An engine kept its pool keys after an update of its weights, and keys omitted some settings

Two caveats of docs/python.md, which left both to the operator. They have no scripts.

**Symptom.** A real SGLang server stored a prompt, and got `update_weights_from_disk`, which flushes its own cache. The prompt then had 320 cached
tokens and a wrong answer. vLLM hit its old blocks after `reload_weights` and a plain `/reset_prefix_cache`. With one `namespace`, engines
had equal keys despite different `--hf-overrides` or `--kv-cache-dtype` through LMCache, or `--quantization-param-path` in SGLang.

**Cause.** Neither engine tells a connector of an update. LMCache's scheduler and ranks computed the model's name separately, so it had only the
settings that no rank adjusts. SGLang's scales are attributes, not parameters.

**Fix.** The SGLang plugin clears the back ends before each update, and pages of earlier requests are not stored. A later attachment covers the exact
parameters. The vLLM plugin observes the executor's `reload_weights` and `update_weights`: the pool's and LMCache's connectors change to private keys, and the
worker's connector refuses the call. The engine's main process hashes the settings once and sends the digest to the ranks. SGLang's keys cover the scales.

**Limit.** Code of the user's that writes to the parameters is not observed, and still needs a reset.

**Test.** With real servers, `test_an_update_of_the_weights_changes_the_pool_keys`, and the reloads in `test_engines_share_blocks_by_their_loaded_weights` and
`test_lmcache_separates_adapters_and_resets`. Also `test_an_engine_beside_a_worker_refuses_a_reload`, `test_lmcache_keys_cover_the_settings` and
`test_keys_cover_the_loaded_model`. SGLang's other kinds of update and vLLM's `update_weights` were not run.

**Cost.** An engine shares no blocks until it restarts, also after an update that fails or loads the same weights. Through LMCache, engines with different
cache layouts or loader settings no longer share blocks.
