# A later `developer` message makes the whole prompt miss the cache

**Found by** an independent tester (a model), area: clients. Script: `clients-developer-message-discards-cached-document.py`.

**Symptom.** 0 of 30,092 tokens were cached, against 29,696 with the role `system`.

**Cause.** Where the template lacks the role, all system messages are merged at the start. vLLM 0.33 did the same, with a
template that accepts a system message anywhere.

**Fix.** The behavior stays, because a chat must have vLLM's prompt and a conversation one prompt in all APIs. The manual
now states it. The original script still exits 1. A copy that expects vLLM's prompt replaces it, and needs a check by someone else.

**Test.** The case `developer` of `test_ids_equal_those_of_transformers` covers the merge.

**Cost.** The miss remains. The role `system` avoids it.
