# `tools: []` gave a chat another prompt than the other APIs

**Found by** an independent tester (a model), area: clients. Script: `clients-empty-tools-change-chat-prompt.py`.

**Symptom.** The chat had the template's instructions for tools: 26 tokens instead of 11.

**Cause.** Each adapter dropped an empty list, and the chat kept it.

**Fix.** `parse_request` drops it for every API. vLLM 0.33 answered such a chat with a 400, so it has no prompt to match. The script and its control exit 0.

**Test.** `test_random_conversations_have_one_prompt`, which fails on 0.5.0.

**Cost.** Such prompts miss the cache once.
