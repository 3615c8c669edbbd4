# A background response was free after a reconnection or a restart

**Found by** an independent tester (a model) of tenants. Script: the tester's `tenants-background-reconnection-escapes-output-limit.py`.

**Symptom.** A client reconnected every 20 s. After a minute its answer counted as nothing, and 9,932 tokens arrived in 60 s with a limit of 5,500.

**Cause.** An attachment took the next 60 s as paid by the former request, also if the answer had stopped and was restarted.

**Fix.** Every attachment charges the rest, and a superseded request refunds it: see [the design](../rate-limits.md#output-is-charged-to-the-answer).
An attached answer's speed is now measured too.

**Test.** `a_background_response_counts_however_often_its_client_reconnects` and `a_background_response_that_an_attachment_restarts_is_charged`.
The background case of `a_resumed_stream_pays_for_the_tokens_that_its_client_lacks` asserted the bug, a charge of 0, and now expects the rest of 5
tokens.

**Cost.** The tokens that a background response generates without a gateway, usually for about a second, are not charged. A long answer
counts for its past minute and its next one, because [the refund for that](review-limits-regressions.md) was undone.
