# A system prompt of several blocks had another prompt through Messages

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-system-blocks-change-prompt.py`.

**Symptom.** Another answer than through the other APIs, and 0 of 17,920 tokens cached.

**Cause.** The adapter joined the blocks without a separator, as vLLM's route does.

**Fix.** Each block is a part, as in a chat. The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once. The prompt differs from that of vLLM's own Messages route, so the
comparison with that route in `test_vllm_apis.py` now has one block.
