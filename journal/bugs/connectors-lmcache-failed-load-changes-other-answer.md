# A failed LMCache load changed another request's seeded answer

**Found by** an independent tester (a model), in the area of connectors. The script is
`connectors-lmcache-failed-load-changes-other-answer.py`. It counts failed loads by a message that vLLM logs only for
failed blocks, so it now stops in its set-up. A copy that counts LMCache's own message exits with 0, and so does the control.
Nobody else has checked that change yet.

**Symptom.** After a restart of the LMCache server, a seeded request that loaded nothing had other tokens from the step of another
request's load.

**Cause.** A load starts at a chunk's boundary, and LMCache reports all its blocks as failed, also those that vLLM's own cache
had. vLLM rewinds each running request that shares one, and discards a token that its generator has already drawn.

**Fix.** The connector always reports the failed request instead of blocks, as it did for sliding windows. The other two
connectors report only blocks that a load owns.

**Test.** `test_a_failed_load_invalidates_no_block_of_another_request` in `tests/engines/test_lmcache_restarts.py`.

**Cost.** None. The request searches vLLM's own cache again.
