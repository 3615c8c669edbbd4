# `top_k` still crashed engines under speculation on CPUs

**Found by** an independent tester (a model), in the area of engines. The script is
`outages-and-leaks/engines-top-k-still-crashes-speculation.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** One request with `top_k` and without a seed crashed two engines.

**Cause.** The fix of 0.5.0 covered only steps without drafts, and had only a unit test. With drafts, `k` was [uninitialized
memory](engines-speculation-corrupts-greedy-answers.md).

**Fix.** The same patch.

**Test.** `test_no_field_changes_another_answer_of_its_batch` in `tests/engines/test_vllm_batches.py`, with the speculative
engine. Its requests with `top_k: 1` and a tiny `top_p` have drafts and one possible answer.

**Cost.** None.
