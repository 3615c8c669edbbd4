# A slow schema counted as a hang (also K13)

Found by an independent tester (a model), in the area of vLLM. The script is
`crashes-and-hangs/vllm-slow-schema-counts-as-engine-hang.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A valid schema that compiled for longer than `worker.engine_timeout` got `engine_failed`. The script's
schema now gets its 200 after 29 s.

**Cause.** vLLM compiles on another thread and gives no sign of it.

**Fix.** While a formatted answer waits for its first token and the engine is silent, the worker sends a one-token
request every 500 ms, whose success counts as progress. The first grammar also compiles a kernel in the model's thread,
which no probe passes (K13). Engines now warm it up, which became possible when [the first grammar no longer fixed the
back end](clients-engines-select-different-grammar-backends.md). Two failures of one engine under a request still
count, and the message no longer speaks of several engines.

**Test.** `test_an_engine_that_compiles_a_grammar_is_not_hung` in `tests/engines/test_vllm_sidecar.py` fails on 0.3.0,
and with the probe but no warm-up.

**Cost.** The probes, and one more request at an engine's start.
