# Running requests stored blocks through LMCache and SGLang after a deletion

A known issue that the fix of `bug-connectors-salt-deletion.md` left. It has no script.

**Symptom.** A request looks up its prompt, its salt is deleted, and another request of that salt looks up its own prompt.
The first request's answer is then stored. With SGLang, a request without a lookup was never covered: a short prompt, or a
decode server's offload.

**Cause.** Neither project's store names its request. A block without a lookup took the scope of a related lookup, or a new one.

**Fix for SGLang.** Pages reach storage through `UnifiedRadixCache._checkpoint_into_tree` or the decode server's
`_compute_prefix_hash`, and both have the request. The back end wraps them, records the request's arrival for each page, and opens
a store's scope since that time. A page without a record takes its own lookup's scope, or one since the back end's start.

**Fix for LMCache.** With the new `kvfleet` in its extra config, the connector opens each request's scope itself and puts the epoch
into the keys. The adapter refuses a key of another epoch. Without that setting, a chunk without a lookup of its own is stored only if its salt has had no deletion since the adapter
started. A later step or a preempted request looks up again, so the connector lets neither store.

**Rejected.** LMCache's rule for SGLang too: any deletion covers all of SGLang's pages, and a lookup ends after its first batch
with a miss, so one deletion would have ended the caching of long prompts.

**Open.** Without the setting, a request that waits in vLLM's queue during the deletion looks up afterwards, and stores its prompt.
All that reaches the adapter is the key, in which an arrival time would prevent every hit. Requiring the setting would stop the
engines of release 0.3.0's documentation. That case of `test_a_deletion_covers_a_request_before_its_lmcache_lookup` in
`tests/engines/test_vllm_steps.py` is expected to fail.

**Test.** `test_a_deletion_covers_every_earlier_request` in `tests/engines/test_sglang_server.py`, with SGLang's radix cache but no
server, and `test_a_deletion_covers_a_running_request_beside_a_later_one` in `tests/engines/test_lmcache.py`.

**Cost.** SGLang's scheduler hashes each page once more, and each store asks for a scope. Without the setting and after a deletion, LMCache stores no
answers of the covered salts in the pool until its server restarts; a prompt that contains one stores it when it is computed.
