# A resent chat put deleted token ids back in the gateway's cache

Found by an independent tester (a model) of the core, with the script `audit-resent-chat-keeps-deleted-token-ids.py`.

Symptom: a chat streams, its salt is deleted, the connection breaks, and the client sends the chat again with `x-cache-epoch`. A later request with that text
took 6 to 8 ms of the gateway's CPU time, like a cached text, and not 94 to 137 ms. No block was hit.

Cause: a request noted the count of deletions at its own arrival, although a resumption is covered by each deletion since its first request.
`x-resumed-after-ms` had the same effect.

Fix: a resumption has the count 0, and a gateway's history starts with one batch that covers all scopes. So a resumption adds nothing to the cache, also on a gateway
that started after the deletion. Only the request manager can tell whether a resumption is covered, and tokenizing starts before the submission.
The script now measures 117 to 139 ms after the deletion.

Cost: the new text of a resumption that no deletion covers is tokenized again for its first follow-up. [Its retries](trace-resent-long-chat-always-refused.md) can cache.

Test: `a_resumption_adds_no_token_ids_to_the_cache`.
