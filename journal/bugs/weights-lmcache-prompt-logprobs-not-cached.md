# With LMCache, a request with `prompt_logprobs` was cached nowhere

Found by an independent tester (a model) of the engines' adapters. The script is `finds/weights-lmcache-prompt-logprobs-not-cached.py`.

**Symptom.** An ordinary repetition of such a prompt had 0 cached tokens.

**Cause.** vLLM ignores a connector's request to wait if the request has `skip_reading_prefix_cache`. It therefore ran before its scope
was open, under the random epoch of an outage.

**Fix.** While the scope is pending, the connector clears that flag after vLLM has consulted its own cache, and restores it at the end of the step.

**Rejected.** Blocking for the scope would stall every running answer while the pool is paused.

**Test.** `test_a_request_that_reads_no_cache_waits_for_its_lmcache_keys` in `tests/engines/test_vllm_steps.py`.

**Cost.** Such a request waits for its scope like any other.
