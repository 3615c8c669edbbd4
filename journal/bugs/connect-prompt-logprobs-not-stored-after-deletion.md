# After a deletion, the pool connector saved no request with `prompt_logprobs`

Found by an independent tester (a model) of the connectors. The script is `finds/connect-prompt-logprobs-not-stored-after-deletion.py`.

**Symptom.** After one deletion of the tenant, 0 of 20 prompts with `prompt_logprobs` reached the pool. Without it, all did.

**Cause.** The connector returns None to be asked again, after a new salt or during a lookup. vLLM schedules a request with
`skip_reading_prefix_cache` regardless, so the connector had no state for it.

**Fix.** `RequestDelayer` clears that flag for the step. The LMCache connector had the same code, and now shares it.

**Test.** `test_a_request_that_reads_no_cache_is_saved_after_a_deletion` in `tests/engines/test_vllm_requests.py`.

**Cost.** Such requests now wait for their lookup as others do, for up to 4 s while the pool is paused.
