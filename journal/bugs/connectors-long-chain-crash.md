# A prompt of over 65,536 blocks stopped the engine

Found by an independent tester (a model) of the connectors. Script: `crashes-and-hangs/connectors-long-chain-crash.py`.

The engine's core exited with a `ValueError`.

**Cause.** The lookup exceeded the client's limit, and caught only `PoolError`.

**Fix.** The connector uses the first 65,536 blocks, and an invalid argument is a miss.

**Test.** `tests/engines/test_vllm_requests.py`: `test_a_long_prompt_uses_the_longest_chain`.

**Cost.** None.
