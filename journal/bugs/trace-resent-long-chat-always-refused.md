# Every retry of a resent long chat is refused (open)

**Found by** an independent tester (a model) of the core. Script: the tester's `trace-resent-long-chat-always-refused.py`.

**Symptom.** A cached chat of 1.5 MB is sent to another gateway with `x-cache-epoch` and a timeout of 2 s. An idle cluster refused 80 of 80 attempts.
Without the header the sixth succeeds, and with a timeout of 3.5 s the chat is served.

**Cause.** A refused request tokenizes for about 20 ms, and the cache keeps that progress for its retry. [An earlier fix](resent-chat-keeps-deleted-token-ids.md)
keeps every resumption out of that cache, so each attempt is judged as uncached.

**Status.** That fix stays, because keeping deleted text is worse than this refusal. No further fix was tried, for lack of time. The tokenizer would need the request
manager's verdict on whether a deletion covers the request.

**Test.** `a_resumption_that_no_deletion_covers_keeps_its_token_ids_for_a_retry` is an expected failure.

**Cost.** None.
