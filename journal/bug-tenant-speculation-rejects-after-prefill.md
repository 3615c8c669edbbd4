# Sampling fields that an engine lacks got their 400 after the prefill

**Found by** an independent tester (a model) of the clients and connectors. Script: the tester's `tenant-speculation-rejects-after-prefill.py`.

**Symptom.** With speculative decoding, requests with `logit_bias` or `min_p` got `engine_rejected` after 1,024 computed tokens.

**Cause.** [The prefill engine validated](bug-vllm-k23-invalid-schema-after-prefill.md) only the answer's format.

**Fix.** It validates the sampling fields too.

**Test.** `test_unsupported_sampling_is_rejected_before_the_prefill` fails without the fix.

**Cost.** One more validation for each prefill, which was not measured.
