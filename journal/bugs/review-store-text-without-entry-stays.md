# A killed creation left its text if its entry was not yet written

**Found by** an independent tester (a model), area: stored responses. Script: `review-store-text-without-entry-stays.py`.

**Symptom.** A gateway was killed when the store had a background follow-up's input and prompt, but not its entry. Both outlived the deletion of the previous turn.

**Cause.** The text was written concurrently with the entry, and only the entry leads a recovery to it.

**Fix.** A follow-up [writes its entry first](history-killed-creation-keeps-text.md).

**Test.** `test_a_follow_up_stores_no_earlier_turn_before_its_entry`.

**Not fixed for a first turn.** Its own request can stay until it expires. It has no earlier turn and no client has its id, so no deletion covers it.
An idle gateway writes a heartbeat before the entry, so the same order would add a third round trip to its creations. That was not built.
`test_a_first_turn_stores_no_text_before_its_entry` is an expected failure.

**Another trigger.** A later tester (a model) found that SIGTERM is enough if the entry's write has timed out. The entry is then only in memory, and a
draining gateway runs no recovery pass. The drain's erasure could delete such a response; that was not built.
