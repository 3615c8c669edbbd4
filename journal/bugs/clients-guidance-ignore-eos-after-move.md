# Guidance rejected a moved answer after its grammar's end

Found by an independent tester (a model), in the area of the clients and connectors. The script is
`finds/clients-guidance-ignore-eos-after-move.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** With `ignore_eos`, the answer ended with `engine_failed` at its move.

**Cause.** The earlier tokens went to the grammar in one call, and guidance checks for its end only at the start of a
call.

**Fix.** They go one at a time, as they did on the first engine.

**Test.** The case with `ignore_eos` of `test_an_engine_continues_an_answer_after_any_token` in
`tests/engines/test_vllm_sidecar.py`. Without the fix it failed, although already at the choice of the back end.

**Cost.** One call for each earlier token.
