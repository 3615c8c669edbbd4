# An idle, slow decode worker refused every request with `n` above 1

**Found by** a developer (a model), in a test on vLLM whose steps were slower than at its start.

**Symptom.** With `requests.token_interval_target = "5ms"` and one decode worker, `n: 1` got 200, and `n: 2` always `decode_overload`.

**Cause.** A worker skipped its check of the step time only while it had no reservation. The first choice is one, so it rejected the second.

**Fix.** It also skips the check if nothing runs, all reservations have this prompt, and the prompt alone misses the target. The memory checks remain.
`n: 16` now completes with prompts of 5 characters and of 4,097 tokens. With 51,201 tokens `n: 2` completes and `n: 16` is refused, because a scheduler gives such a worker
at most a sixteenth of its memory.

**Test.** `an_idle_decode_worker_that_misses_the_interval_target_takes_the_choices_of_one_response`. The remaining refusals have the expected failure
`an_idle_and_slow_decode_worker_gets_all_choices_that_fit_its_memory`.
