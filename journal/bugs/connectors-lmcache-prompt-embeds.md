# Through LMCache, all prompts of embeddings had the same keys

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-lmcache-prompt-embeds.py`.

A prompt that shared nothing with an earlier one had 256 cached tokens and a wrong answer.

**Cause.** vLLM gives such a request token ids of 0, and LMCache hashes only token ids.

**Fix.** A request with embeddings, or with any input that `vllm/inputs.py` does not accept, gets a random salt and
stores nothing. The model's prefix is now `kvfleet2:`, so the L2 adapter refuses the connector of 0.3.0.

**Test.** `tests/engines/test_vllm_reloads.py`: `test_embeddings_do_not_hit_the_blocks_of_others`.

**Cost.** LMCache does not cache such requests. Engines and LMCache servers must both be upgraded before they use the
pool again.
