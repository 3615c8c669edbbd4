# After a full store, another gateway failed responses that had finished in time

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-full-store-fails-finished-response.py`.

**Symptom.** The store rejected writes until after the deadlines. Up to 10 of 10 responses then failed, although their gateway had the answers.

**Cause.** Listings still succeeded, so the others took the unchanged heartbeat for a lost gateway.

**Fix.** A silence counts only while the observer's own writes succeed. An observer without a heartbeat writes and removes a probe. The script and its
control exit 0.

**Test.** `a_heartbeat_is_not_missed_while_the_store_accepts_no_write`.

**Cost.** While another gateway has a heartbeat or entries, one write and one removal a second. A gateway that cannot write recovers nothing.
