# Requests were blamed for an engine that shut down

Found by an independent tester (a model), in the area of the clients and connectors. The script is
`finds/clients-draining-engine-fails-requests.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** During vLLM's `--shutdown-timeout`, each new request got `engine_failed` and `x-should-retry: false`.

**Cause.** A draining vLLM aborts new requests and still passes `/health`, so the worker kept accepting them.

**Fix.** An aborted completion gets 410, and the worker then treats its engine as unavailable.

**Test.** `test_no_request_is_blamed_for_an_engine_that_shuts_down` in `tests/engines/test_vllm_cluster.py` fails
without the fix.

**Cost.** The engine's running answers move too. If there is no other worker for them, they fail with a retryable error.

**Leads.** The same tester suspected that a large `--stream-interval` of vLLM looks like a stall. It did hold back all
tokens between the first and the last, so the routes now set it to 1
(`test_the_engines_stream_interval_delays_no_token`). A killed tensor-parallel rank was noticed only at
`worker.engine_timeout`. That is the documented bound for an engine that passes `/health`, and we did not rerun it.
