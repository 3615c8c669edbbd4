# Every retry of a resent long chat was refused

**Found by** an independent tester (a model) of the core. Script: the tester's `trace-resent-long-chat-always-refused.py`.

**Symptom.** A cached chat of 1.5 MB is sent to another gateway with `x-cache-epoch` and a timeout of 2 s. An idle cluster refused 80 of 80 attempts.
Without the header the sixth succeeds, and with a timeout of 3.5 s the chat is served.

**Cause.** A refused request tokenizes for about 20 ms, and the cache keeps that progress for its retry. [An earlier fix](resent-chat-keeps-deleted-token-ids.md)
keeps every resumption out of that cache, so each attempt is judged as uncached.

**Fix.** Only the request manager can tell whether a deletion covers a resumption, and tokenizing precedes it. So the driver records each resumption
that it finds uncovered, by scope and epoch token or age, with the count of deletions at that time. A retry then caches like a request that arrived at that time.
Sharing the deletion log with the tokenizer's threads would have needed a lock in the state machine, or a copy of the log.

**Test.** `a_resumption_that_no_deletion_covers_keeps_its_token_ids_for_a_retry`, and `a_check_excludes_only_earlier_deletions_and_only_for_similar_resumptions`.
The first was an expected failure, and is rewritten: its chat exceeded the context limit, so it never reached the request manager and was never retried.
The tester's script was not available, and was not run again.

**Cost.** The first attempt still caches nothing, so such a chat needs one retry more than a new one.
