# A failed load left its bytes in vLLM's cache

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-failed-load-residue.py`.

Eight corrupted bytes failed their checksum, yet the recomputed answer was token 0 twelve times, and was saved to the
pool.

**Cause.** On a CPU the client reads into the cache before it verifies. Attention multiplies a block's unused positions
by 0, which keeps a NaN.

**Fix.** `HostCache.load_blocks` zeroes every block from the first that failed, also after an exception. Both vLLM
connectors use it. The GPU path copies only verified blocks.

**Test.** `tests/engines/test_vllm_requests.py`: `test_a_failed_load_leaves_no_unverified_byte`.

**Cost.** None for a load that succeeds.
