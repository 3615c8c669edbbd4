# Under speculation on CPUs, a sampled request corrupted the greedy answers of its batch

**Found by** an independent tester (a model), in the area of engines. The script is
`wrong-results/engines-speculation-corrupts-greedy-answers.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** Greedy answers differed from their second token on.

**Cause.** vLLM's CPU kernel that repeats `temperature`, `top_k` and `top_p` for each draft takes only 64-bit integers. Its
wrapper converts the output tensor, so the caller reads uninitialized memory. Copying the result back would not suffice, because
the conversion also truncates a temperature of 0.7 to 0.

**Fix.** `VLLM_DRAFT_PARAMETERS` repeats the values with PyTorch. The wrappers of the three other kernels of the rejection sampler
copy their results back.

**Test.** `test_no_field_changes_another_answer_of_its_batch` in `tests/engines/test_vllm_batches.py`, with the speculative
engine.

**Cost.** One more patch of vLLM.
