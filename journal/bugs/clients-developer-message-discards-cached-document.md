# A later `developer` message makes the whole prompt miss the cache

**Found by** an independent tester (a model), area: clients. Script: `clients-developer-message-discards-cached-document.py`.

**Symptom.** 0 of 30,092 tokens were cached, against 29,696 with the role `system`.

**Cause.** Where the template lacks the role, all system messages are merged at the start. vLLM 0.33 did the same, with a
template that accepts a system message anywhere.

**Fix.** The script uses the Responses API, and only a chat is promised vLLM's prompt. In the Responses and Messages APIs,
a `developer` message after the first turn now becomes a system message in its position. Those before it are merged as in a
chat. If the template rejects or skips a later system message, all are merged as before. The unchanged script exits 0.

The first decision was to keep the miss, so that a conversation has one prompt in all APIs. That cost a whole document's
prefill for each new instruction, to spare one miss for a client that changes APIs in the middle of a conversation.

**Tests.** `test_a_later_developer_message_keeps_its_position` and `test_a_later_developer_message_is_merged_for_a_strict_template`.
The case `developer` of `test_ids_equal_those_of_transformers` covers a chat's merge.

**Cost.** Such a conversation has another prompt in a chat than in the other two APIs.

**Still open.** A chat misses as on vLLM. Expected failure: `test_a_later_developer_message_keeps_the_cached_prefix`.
