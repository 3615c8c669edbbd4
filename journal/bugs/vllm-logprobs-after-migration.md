# `logprobs` lost a character after a move

Found by an independent tester (a model), in the area of vLLM. The script is
`wrong-answers/vllm-logprobs-after-migration.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** The token that completed a character had no text, and later `text_offset`s were too large.

**Cause.** vLLM completes a character from a request's own earlier tokens, and the replay decoded each token alone.

**Fix.** The formatter decodes the candidates itself with vLLM's `LogprobsProcessor`, in the same way for replayed and
new tokens.

**Test.** The case with `logprobs` of `test_a_moved_answer_equals_the_uninterrupted_one` in
`tests/engines/test_vllm_cluster.py` fails on 0.3.0. Its first version passed there, because the reasoning parser kept
the grammar off. Its prompt now ends the reasoning.

**Cost.** None.
