# LMCache's adapter hashed a model only at its first request

Found by an independent tester (a model) of the engines' adapters. The script is `finds/weights-lmcache-hashes-model-at-first-request.py`.

**Symptom.** With `assume_fixed_weights`, a checkpoint was replaced after an engine's start and before its first request. An engine
with the new weights then loaded the first one's blocks, and gave a wrong answer.

**Cause.** The old engine's blocks got the digest of the new files.

**Fix.** The adapter identifies the files when an engine registers its cache with the server. It cannot see a replacement between the
engine's load and that registration, or before a restart of the server, so the docs again require `namespace` to identify the weights.

**Rejected.** Distrusting files that are newer than the server would end the sharing of every model that is downloaded after its start.

**Test.** `test_lmcache_identifies_a_model_when_its_engine_registers` in `tests/engines/test_trusted_namespace.py`.

**Cost.** The adapter wraps a method of LMCache 0.5.7.
