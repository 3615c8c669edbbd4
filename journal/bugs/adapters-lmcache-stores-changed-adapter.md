# LMCache stored a changed LoRA adapter's blocks in the pool

Found by an independent tester (a model) of the adapters and pool clients.

After a reload of an adapter from changed files, its blocks still reached the pool, although the manual says otherwise.

**Cause.** LMCache awaits every transfer, so the connector gave them random salts. Nothing could read them, but they took
capacity.

**Fix.** Those salts have a prefix that the L2 adapter skips. The blocks still pass through LMCache's own memory.

**Test.** `tests/engines/test_vllm_requests.py`: `test_lmcache_stores_no_blocks_of_a_changed_adapter_in_the_pool`.

**Cost.** None.
