# Running requests stored blocks through LMCache and SGLang after a deletion

A known issue that the fix of `connectors-salt-deletion.md` left. It has no script.

**Symptom.** A request looks up its prompt, its salt is deleted, and another request of that salt looks up its own prompt.
The first request's answer is then stored. With SGLang, a request without a lookup was never covered: a short prompt, or a
decode server's offload.

**Cause.** Neither project's store names its request. A block without a lookup took the scope of a related lookup, or a new one.

**Fix for SGLang.** Pages reach storage through `UnifiedRadixCache._checkpoint_into_tree` or the decode server's
`_compute_prefix_hash`, and both have the request. The back end wraps them, records the request's arrival for each page, and opens
a store's scope since that time. A page without a record takes its own lookup's scope, or one since the back end's start.

**Fix for LMCache.** The connector opens each request's scope and puts the epoch into the keys. The adapter refuses a key of another
epoch. For other connectors, a chunk without a lookup of its own is stored only if its salt has had no deletion since the adapter started.

The first fix needed the pool's addresses in the connector's extra config, so 0.3.0's configuration still lost deletions. Now the
adapter adds a handler to LMCache's `server_module_call`, and the connector asks its server. It polls, because by default the server runs
all blocking calls on one thread, which a paused pool would occupy. Sending the client's options to the engine would have exposed the API key on
LMCache's port. The setting is gone, and an eager prefetch starts once the scope is open.

**Rejected.** LMCache's rule for SGLang too: any deletion covers all of SGLang's pages, and a lookup ends after its first batch
with a miss, so one deletion would have ended the caching of long prompts.

**Open.** With `assume_fixed_weights` and LMCache's own connector, a request that waits in vLLM's queue during the deletion stores its
prompt, and the local caches keep hitting. No code of kvfleet need be in such an engine, and all that reaches the adapter is the key.
Two partial fixes were rejected by reading. Emptying L1 at each deletion leaves vLLM's prefix cache, which hits first and never asks the server. The plugin could replace
the connector with `KvfleetLMCacheConnector`, but only where the package is installed, and there the operator can select it with two settings.
`test_a_deletion_reaches_the_stock_lmcache_connector` in `tests/engines/test_vllm_steps.py` is expected to fail.

**Test.** `test_a_deletion_covers_every_earlier_request` in `tests/engines/test_sglang_server.py`, with SGLang's radix cache but no
server, and `test_a_deletion_covers_a_running_request_beside_a_later_one` in `tests/engines/test_lmcache.py`.

**Cost.** SGLang's scheduler hashes each page once more, and each store asks for a scope. With LMCache's own connector and after a deletion, LMCache stores no
answers of the covered salts in the pool until its server restarts; a prompt that contains one stores it when it is computed.
`KvfleetLMCacheConnector` makes two or more calls to its server for each request. `test_lmcache_separates_adapters_and_resets` in
`tests/engines/test_vllm_lora.py` runs it with real servers.
