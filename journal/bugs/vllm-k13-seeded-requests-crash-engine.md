# Requests with a seed crashed a CPU engine (K13)

Found by an independent tester (a model), in the area of vLLM. The script is
`crashes-and-hangs/vllm-k13-seeded-requests-crash-engine.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** 28 concurrent requests made the decode engine exit with `CPU Generator does not use offset`.

**Cause.** After a step that computes a part of a prompt, vLLM 0.33 rewinds the request's generator with a call that
only GPU generators have.

**Fix.** The connector gives a request a CPU generator with that call. Limiting the submitted tails instead would not
cover a preemption or a failed load, which divide prompts too.

**Test.** `test_a_seed_gives_one_answer_however_the_prompt_is_divided` in `tests/engines/test_vllm_sidecar.py` fails on
0.3.0.

**Limit.** A request that meets an unknown bug of vLLM can still crash two engines. A gateway cannot tell it from the
other requests on the first engine, and failing those would drop answers at each engine's crash.

The worker cannot either: vLLM ends every request of a dead engine with the same `EngineDeadError`. Nor does a request that ran
alone prove anything, because a kill or a device fault looks the same. Only the second crash distinguishes the two, so a limit of one
engine contradicts the promise that a request survives an engine's crash.

A plugin in the engine could tell an exception from a kill, and blame a request that was alone in the failed step. That was rejected by reading, without code:
an exhausted or faulty device, or state that an earlier request corrupted, raises there too, so it would fail valid requests. It also never applies to a step with several requests.

**Cost.** None.

**Later: the cause is reported where it can be told.** A rank now names a request to its worker if that is the only new one in a step that raises an input error
(`python/kvfleet/vllm/crashes.py`). PyTorch's device and memory errors are `RuntimeError`s, which blame nobody. The report uses the block exchange's socket, so it arrives before the engine
dies. A wrong verdict costs one request an explicit error; a missing one costs a second engine. The limit above remains for a `RuntimeError`, a signal, a later step, sampling, and several new requests.
`test_a_request_that_raises_an_input_error_crashes_one_engine` covers both roles.
