# An engine's own cache hit after a deletion

A known issue, from K4. It has no script.

**Symptom.** Behind a user's router, a prompt that is repeated after its salt's deletion reports `cached_tokens`.

**Cause.** vLLM's prefix cache is keyed by the salt, and the deletion reached only the pool.

**Fix.** Once `KvfleetPoolConnector` has a request's scope, it mixes a nonzero epoch into the request's salt and has vLLM search its
cache again. The pool's keys keep the original salt. Requests without a scope share a random epoch, which ends when the pool answers.
A deletion during such an outage therefore reaches the blocks of that outage only at its end. The memory is not erased.
`KvfleetLMCacheConnector` does the same if its extra config has `kvfleet`, and puts the epoch into the keys of L1 too.

**Rejected.** The last known epoch during an outage would serve blocks that were deleted long before it. A private epoch for each
request would turn the prefix cache off while the pool is down.

**Open.** Without that setting nothing in the engine knows of a deletion, and LMCache gives an L2 adapter no handle on L1. SGLang's
ranks each keep a radix tree that must stay equal to the others', so a back end cannot change one when it happens to see a deletion.
The epoch would have to be added in the tokenizer's process, by a plugin of SGLang. That was not built, because no SGLang server was
available to test it. `test_a_deletion_covers_the_radix_cache` and one case of `test_a_deletion_changes_the_local_keys_with_lmcache` are
expected to fail.

**Test.** `test_a_deletion_changes_the_keys_of_the_prefix_cache` in `tests/engines/test_vllm_requests.py`, and with a real engine the
end of `test_engines_share_blocks_by_their_loaded_weights` in `tests/engines/test_vllm_weights.py`.

**Cost.** A request with a nonzero epoch is hashed twice, and waits for one more step of the engine. The prefix cache is cold at
the start of an outage. A router that computes vLLM's block hashes itself no longer matches the KV events of such requests.
