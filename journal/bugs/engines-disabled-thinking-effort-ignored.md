# `--anthropic-disabled-thinking-effort` was ignored

**Found by** an independent tester (a model), in the area of engines. The script is
`wrong-results/engines-disabled-thinking-effort-ignored.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A Messages request with disabled thinking got the effort `none`, whatever the engine's flag said.

**Cause.** The flag was still listed as one of another API.

**Fix.** The engine describes it as `api.disabled_thinking_effort`, and gateways apply that. The default, `auto`, runs vLLM's own
probe. That selects `low` for any template without an effort too, so the key is set only if the two efforts give different
prompts. Other engines keep their description and deployment id, and work beside nodes of 0.5.0.

**Test.** `test_disabled_thinking_has_the_effort_of_the_engine` in `tests/engines/test_vllm_batches.py`, with the flag and with
`auto`.

**Cost.** An engine that gets the key needs a new `describe-engine` and a new version, after the other nodes are upgraded.
