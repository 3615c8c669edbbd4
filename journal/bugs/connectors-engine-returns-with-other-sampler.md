# A worker accepted an engine that returned with another sampler

**Found by** an independent tester (a model), in the area of connectors. The script is
`connectors-engine-returns-with-other-sampler.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** After a restart with `--use-fp64-gumbel --logprobs-mode raw_logits`, one version gave other tokens and log
probabilities.

**Cause.** An engine's description had the settings that gateways apply, but few of those that only the engine applies.

**Fix.** `api.engine_settings` lists those that differ from their defaults. The digest, the worker's check and the deployment id
all cover `[api]`.

**Test.** `test_a_worker_refuses_an_engine_with_another_sampler` in `tests/engines/test_vllm_batches.py`.

**Cost.** An engine with such a setting needs a new `describe-engine` and a new version, after the other nodes are upgraded.
