# With Mistral's templates, an empty answer made every follow-up a 400

**Found by** an independent tester (a model) that reviewed the fix in [clients-empty-answer-has-no-message.md](clients-empty-answer-has-no-message.md), which caused it.

**Symptom.** After an answer without text, a follow-up got 400, with `previous_response_id` or with the `output` sent back.

**Cause.** The answer's empty message became an assistant's turn, which these templates reject.

**Fix.** The fallback for a rejected conversation omits an empty answer to a user's message.

**Test.** `test_an_empty_answer_is_omitted_for_a_strict_template`.

A later tester showed the same 400 after a tool's result, so the fallback omits that empty answer too
(`merging_omits_an_empty_answer_to_a_tool_result`).
