# A stream with stop strings had a wrong `reasoning_tokens`

A lead of an independent tester (a model). It has no script.

**Symptom.** With `--reasoning-parser qwen3` and a stop string of 16 characters that never occurs, a stream reported 8 for 7 reasoning
tokens, and 7 for 11. The same answer without streaming was right.

**Cause.** The detokenizer holds back text that may start a stop string, so the parser gets each token with an earlier token's text. It
counts tokens by the text that accompanies them. By its source, vLLM's own stream does the same.

**Fix.** For such a stream, a new parser counts the whole answer at its end.

**Test.** `test_a_stop_string_does_not_change_the_reasoning_token_count` in `tests/engines/test_vllm_format.py`.

**Cost.** Such an answer is decoded and parsed once more.
