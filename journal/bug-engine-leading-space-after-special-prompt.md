# An answer to only special tokens has an extra leading space (open)

Found by an independent tester (a model), area: engine. Script: `engine-leading-space-after-special-prompt.py`.

**Symptom.** With Llama 2's decoder and a prompt of only the start token, the text is `' t t'` where vLLM's is `'t t'`.
The token ids are right. 0.3.0 has it too.

**Cause.** The gateway's table holds each token's text after an anchor token, and `create_state` has no state for a
prompt without text.

**Test.** `an_answer_to_only_special_tokens_has_no_leading_space` is expected to fail. No fix was tried.
