# Uncached follow-ups are admitted while the store is slow

**Found by** an independent tester (a model), area: the pool. Script: `pool-slow-store-admits-uncached-follow-ups.py`. It is open.

**Symptom.** With a store latency of 60 ms, 12 follow-ups whose documents had left the cache were all admitted, and six got 504.

**Cause.** Their ids have only the key of the first block, and the scheduler counts the whole previous prompt as cached if that block is.
Shared `instructions` keep it cached.

**Options, none built.** The index finds blocks only from the head of an extent, so the last key alone finds nothing. Pricing such follow-ups as
uncached would bring back the [needless refusals](../stored-responses.md) of every application that has long instructions and a store on S3.

**Test.** `test_a_follow_up_with_only_its_instructions_cached_is_priced_as_uncached`, an expected failure.
