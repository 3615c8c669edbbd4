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

**Cost.** A formatted request is validated by two engines. What only vLLM can judge, such as an undefined rule, is
still admitted before its 400, because no engine answers within the 30 ms of admission.

**Why the gateway does not compile them.** With the back end `auto`, vLLM serves what either XGrammar or llguidance compiles, and
their dialects differ. Of 16 patterns given to both, only XGrammar took `[^]`, `\e`, `[[a]` and `\cA`, and only llguidance `\p{L}`,
`(?i)a`, `[](]` and `(?x)a#(`. So even a count of brackets rejects valid requests. An exact check needs both compilers, in the engine's
versions and with its tokenizer, and has no time limit that would fit admission. The late 400 costs no prefill.

**Unclosed delimiters.** The gateway finds an unclosed group, class or string with one linear scan, which ends without a result at any construct
that the dialects delimit differently, and is skipped for a request with tools. Of 145,822 random patterns it rejected 44,896, and so did vLLM's validation for
all four back ends. Of 147,897 random grammars it rejected 28,365. XGrammar accepted 8 of those, all with a NUL in a comment, so a grammar with a NUL is
not scanned. The tests are in `crates/gateway/src/parsing/delimiters.rs`, and two cases of `test_an_invalid_format_costs_no_prefill`, which were expected failures.

**Open.** Other mistakes still get their 400 after admission. `test_an_invalid_grammar_is_rejected_before_admission` now has a reversed range and
an undefined rule, and is expected to fail.
