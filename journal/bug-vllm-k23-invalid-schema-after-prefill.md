# An invalid schema got its 400 after the prefill (K23)

Found by an independent tester (a model), in the area of vLLM. The script is
`other-promises/vllm-k23-invalid-schema-after-prefill.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A prompt of 1,500 tokens was admitted and computed, and then rejected.

**Cause.** The decode engine was the first to validate the fields.

**Fix.** The gateway checks a schema's structure, `response_format.type`, `tool_choice` and the number of `logprobs`
before admission. The prefill engine runs vLLM's own validation before it computes. A check against the meta-schema
would reject too much: of 30 mostly malformed schemas, XGrammar accepted 7, because it reads only the first of several
keywords. The gateway follows that order.

**Test.** `test_an_invalid_format_costs_no_prefill` in `tests/engines/test_vllm_sidecar.py` and
`test_an_unknown_tool_choice_is_rejected_before_admission` in `tests/engines/test_vllm_cluster.py` fail on 0.3.0.

**Cost.** A formatted request is validated by two engines. What only vLLM can judge, such as a regular expression, is
still admitted before its 400, because no engine answers within the 30 ms of admission.

**Why the gateway does not parse them.** With the back end `auto`, vLLM serves what either XGrammar or llguidance compiles, and
their dialects differ. Of 16 patterns given to both, only XGrammar took `[^]`, `\e`, `[[a]` and `\cA`, and only llguidance `\p{L}`,
`(?i)a`, `[](]` and `(?x)a#(`. So even a count of brackets rejects valid requests. An exact check needs both compilers, in the engine's
versions and with its tokenizer, and has no time limit that would fit admission. The late 400 costs no prefill.

**Open.** `test_an_invalid_grammar_is_rejected_before_admission` is expected to fail.
