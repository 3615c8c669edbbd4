# Sampling fields that an engine lacks get their 400 after the prefill

**Found by** an independent tester (a model) of the clients and connectors. Script: the tester's `tenant-speculation-rejects-after-prefill.py`.

**Symptom.** With speculative decoding, requests with `logit_bias` or `min_p` got `engine_rejected` after 1,024 computed tokens.

**Cause.** [The prefill engine validates](vllm-k23-invalid-schema-after-prefill.md) only the answer's format.

**Tried and undone.** The prefill engine validated the sampling fields too. A tester (a model) of that fix gave the engines different flags. With speculation only on the
prefill engine, valid requests got a 400 (`grammar-prefill-speculation-rejects-valid-request.py`), which is worse than a late 400. With it only on the decode engine,
nothing had changed (`grammar-decode-speculation-rejects-after-prefill.py`). A fix needs the planned decode engine's verdict before the prefill.

**Fix.** The decode worker knows whether its engine speculates, and rejects the reservation. No prefill starts before that reply, whatever the other engines' flags are.

**Test.** `test_unsupported_sampling_is_rejected_before_the_prefill` was an expected failure.

**Cost.** None.
