# A worker used an engine with other weights

Found by an independent tester (a model), in the area of vLLM. The script is
`wrong-answers/vllm-weights-change-during-worker-pause.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A worker that was paused while its engine restarted with other weights gave wrong answers, and stored their
blocks. Lead L15 is the same bug without a pause: with `--api-server-count 2`, a second server shares the port. We
reproduced that with 15 wrong answers of 30. After the fix 21 were right and 9 were retryable errors.

**Cause.** The worker compared its engine only at its start and after a failure that it had seen. Any server at the
address took its completions.

**Fix.** Each API process computes a digest of its own engine's description and settings, and one response carries both.
A completion has the digest in its path, so any other server answers 404, one of 0.3.0 included. The worker then takes
no requests until the engine matches. A digest of the content lets an identical engine take over, which a process id
would not. Blocks of vLLM clusters have new keys, so none that an earlier release stored can hit. The keys changed in
the namespace, because the fingerprint is in the handshake and another one would stop a rolling upgrade.

**What failed.** The first version computed the digest before it read the body. vLLM's `with_cancellation` discards a
body that is unread, so a completion hung if it was the first request of an API process. The run of L15 showed it.
`test_a_completion_can_be_the_first_request_of_an_api_server` covers that.

**Test.** `test_a_replaced_engine_computes_nothing_for_its_worker` in `tests/engines/test_vllm_sidecar.py` fails on
0.3.0. `keys_differ_by_model_geometry_tenant_and_salt` fails with the earlier keys.

**Cost.** The cache of a vLLM cluster is cold after the upgrade. The protocol between a worker and its engine is now
version 3.
