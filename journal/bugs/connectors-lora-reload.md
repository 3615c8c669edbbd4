# After a reload at the same path, the pool served the old weights' blocks

Found by an independent tester (a model) of the connectors. Script: `wrong-answers/connectors-lora-reload.py`.

One request between the replacement of an adapter's files and its reload made the next answer wrong.

**Cause.** Keys changed when the files were written, not when vLLM read them.

**Fix.** The guard of `connectors-lora-new-path.md`.

**Test.** `tests/engines/test_vllm_reloads.py`: `test_a_request_before_a_reload_does_not_poison_the_new_weights`.

**Cost.** An adapter whose files change after its first request bypasses the pool until the engine restarts. It had
private keys before.
