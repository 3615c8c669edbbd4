# A large integer in `chat_template_kwargs` failed its request

Found by an independent tester (a model) of the clients.

**Symptom.** With `--reasoning-parser`, a chat with `"chat_template_kwargs": {"order_id": 18446744073709551616}` got 502 `engine_failed`.

**Cause.** vLLM sends the variables to its core's reasoning parser as MessagePack, whose integers have at most 64 bits.

**Fix.** That copy has floats in their place. The prompt, which the gateway renders, keeps the exact digits.

**Test.** `test_template_variables_with_large_integers_reach_the_engine` in `tests/engines/test_vllm_format.py`.

**Cost.** One pass over the variables.

The tester's script is `client-large-template-integer-fails-request.py`.
