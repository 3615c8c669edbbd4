# A gateway that was killed during a first save left earlier turns in the store

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-killed-creation-keeps-text.py`.

**Symptom.** A gateway was killed after it had written a background follow-up's `ID.prompt`, and before `ID.pending`. The previous turn's token ids outlived its deletion.

| Cause | Fix | Test |
| --- | --- | --- |
| The recovery dropped an entry without a record. | It [erases what the save has written](review-end-late-prompt-keeps-deleted-turn.md). | `test_a_gateway_that_is_lost_during_a_first_save_leaves_no_text` |
| The prompt was written concurrently with the entry, so a kill could leave it without one. | A follow-up writes its entry first. Both writes share one timeout. | `test_a_follow_up_stores_no_earlier_turn_before_its_entry` |
| A first save that found the recovery's tombstones still succeeded, and returned an id that gave 404. | It fails with `store_failed`. | `test_a_creation_that_finds_the_tombstones_of_its_recovery_fails` |

**Cost.** The creation of a background follow-up takes two sequential writes, as a first turn already did. It was not timed.

**Limit.** A first turn still writes its entry concurrently, so a kill can leave its own input until it expires. No client has its id, so no deletion covers it.
