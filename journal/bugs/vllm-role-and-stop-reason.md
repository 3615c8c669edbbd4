# The role and `stop_reason` differed from vLLM's (L11)

Found by an independent tester (a model), in the area of vLLM.

**Symptom.** Without a generation prompt, vLLM answers in the last message's role, and the gateway said `assistant`. The
gateway named the end token as `stop_reason` if it was also a stop id. The new test also showed that it omitted the
generation config's further end tokens, which vLLM names.

**Cause.** The role was a constant, and the gateway did not know which end token is the tokenizer's own.

**Fix.** The request's options have the role, and `api.primary_eos_token_id` has that token.

**Test.** `test_an_answer_without_a_generation_prompt_has_the_last_role` and
`test_an_end_token_has_the_engines_stop_reason` in `tests/engines/test_vllm_sidecar.py` fail on 0.3.0.

**Cost.** One more key in `[api]`.
