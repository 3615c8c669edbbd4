# A moved answer repeated the forced end of its reasoning

**Found by** an independent tester (a model), in the area of engines. The script is
`wrong-results/engines-moved-answer-repeats-thinking-end.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With a `reasoning_end_str` of several tokens, an answer had most of that string again where it had moved.

**Cause.** vLLM's V1 runner counts the forced tokens by steps, and starts from the prompt whenever a request enters a batch. A
preemption within one engine does the same.

**Fix.** The forced token [depends only on the request's tokens](../thinking-budget.md).

**Test.** `test_a_continued_answer_has_the_forced_end_of_its_reasoning_once` in `tests/engines/test_vllm_batches.py` continues an
answer after each of its tokens.

**Cost.** A continued answer with a budget reads its earlier tokens once.
