# An engine's own cache hit after a deletion

A known issue, from K4. It has no script.

**Symptom.** Behind a user's router, a prompt that is repeated after its salt's deletion reports `cached_tokens`.

**Cause.** vLLM's prefix cache is keyed by the salt, and the deletion reached only the pool.

**Fix.** Once `KvfleetPoolConnector` has a request's scope, it mixes a nonzero epoch into the request's salt and has vLLM search its
cache again. The pool's keys keep the original salt. A request without a scope has [its own epoch](engine-cache-hits-during-pool-outage.md).
The memory is not erased.
`KvfleetLMCacheConnector` does the same, and puts the epoch into the keys of L1 too.

**Rejected.** The last known epoch during an outage would serve blocks that were deleted long before it.

**SGLang.** Its ranks each keep a radix tree that must stay equal to the others'. The first design was a plugin in the tokenizer's
process, which the Rust front end and a back end that is attached later would both miss. Instead the back end wraps
`_pull_raw_reqs` of the rank that receives the messages. That rank holds them in order until their scopes are open, and derives the
salt before the broadcast. Embedding requests have no salt field, so theirs travels in `custom_params`.

An SGLang 1.0.1 server runs on CPUs in the tests' environment: `tests/engines/sglang_cpu_server.py` replaces the copy kernel and
pinned memory, selects the native rotary embedding, and mocks the image and audio imports. With `SGLANG_USE_CPU_ENGINE=1` it needs a CPU build
of `sgl_kernel`. The tests are in `tests/engines/test_sglang_end_to_end.py`. Each request waits for one scope query, and for 4 s at most.

**Test.** `test_a_deletion_changes_the_keys_of_the_prefix_cache` in `tests/engines/test_vllm_requests.py`, and with a real engine the
end of `test_engines_share_blocks_by_their_loaded_weights` in `tests/engines/test_vllm_weights.py`.

**Cost.** A request with a nonzero epoch is hashed twice, and waits for one more step of the engine.
A router that computes vLLM's block hashes itself no longer matches the KV events of such requests.
