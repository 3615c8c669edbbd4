# A gateway that was killed during a first save left earlier turns in the store

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-killed-creation-keeps-text.py`.

**Symptom.** A gateway was killed after it had written a background follow-up's `ID.prompt`, and before `ID.pending`. The previous turn's token ids outlived its deletion.

| Cause | Fix | Test |
| --- | --- | --- |
| The recovery dropped an entry without a record. | It [erases what the save has written](review-end-late-prompt-keeps-deleted-turn.md). | `test_a_gateway_that_is_lost_during_a_first_save_leaves_no_text` |
| The prompt was written concurrently with the entry, so a kill could leave it without one. | A follow-up writes its entry first. Both writes share one timeout. | `test_a_follow_up_stores_no_earlier_turn_before_its_entry` |
| A first save that found the recovery's tombstones still succeeded, and returned an id that gave 404. | It fails with `store_failed`. | `test_a_creation_that_finds_the_tombstones_of_its_recovery_fails` |

**Cost.** The creation of a background follow-up takes one more sequential write: two, or three at a gateway without a recent heartbeat. They share one
timeout of 10 s, so it gets `store_failed` if a write takes over 3.3 s, instead of 5 s. The fix stays, because a deleted turn that remains is worse. An independent
tester (a model) measured three follow-ups for each row (`review-saves-slow-store-refuses-follow-ups.py`):

| Latency of a write | Before | After |
| --- | --- | --- |
| 0.1 s, idle gateway | 0.21 s | 0.31 s |
| 2 s | 4.0 s | 6.0 s |
| 3.5 s | 7.0 s | 502 after 11 s |

**Limit.** A first turn still writes its entry concurrently, so a kill can leave its own input until it expires. No client has its id, so no deletion covers it.
