# With LMCache, a request with `prompt_logprobs` stored a chunk before it was computed

**Found by** an independent tester (a model) of the clients and adapters. Script: the tester's `adapter-lmcache-prompt-logprobs-stores-uncomputed-chunk.py`.

**Symptom.** Such a request was queued until its lookup had hit one chunk, and a prefill step ended inside the last block of another. A plain request on a second
engine then hit 1,024 tokens in the pool and got wrong tokens, for 3 of 3 prompts.

**Cause.** vLLM discards the hit of such a request, but LMCache still counts its hit plus the scheduled tokens as computed. The same tester showed it for
a failed load that follows a local hit (`adapter-lmcache-failed-load-stores-uncomputed-chunk.py`). By reading, it also happens when the server turns unhealthy during a wait, and for a request that was queued during a weight reload.

**Fix.** Before each step, the connector sets LMCache's count from vLLM's. Both scripts then get the right answers for all three prompts.

**Limit.** LMCache's own connector needed [another fix](stock-lmcache-stores-uncomputed-chunk.md).

**Test.** `test_a_chunk_is_stored_in_the_step_that_completes_it` in `tests/engines/test_lmcache_stores.py`.

**Cost.** One more loop over each step's requests, which was not measured.
