# An engine's `--tokenizer` had no effect

Found by an independent tester (a model), in the area of vLLM. The script is
`wrong-answers/vllm-engine-tokenizer-ignored.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** Workers started beside engines with another chat template, and the gateway kept building the old prompts.

**Cause.** A worker compares `[model]` and `[api]`, and neither described the tokenizer.

**Fix.** `[api]` [describes it](vllm-k5-tokenizer-differs.md), so the existing comparison stops the worker.

**Test.** `test_a_worker_does_not_start_beside_another_tokenizer` in `tests/engines/test_vllm_sidecar.py` fails on
0.3.0.

**Cost.** A worker refuses a config file of 0.3.0.
