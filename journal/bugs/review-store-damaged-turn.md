# A read destroyed a response whose turn was empty

**Found by.** An independent tester (a model), testing the repair of stored responses.

**Symptom.** After an interrupted copy of the store, a `GET` of a response with an empty turn truncated the intact
response. No release had this. Also, a follow-up on a turn with a wrong checksum gets a retryable 503.

**Script.** The tester's own. It still exits 1, because of the 503.

**Cause.** The read took the empty turn for the tombstone of an interrupted deletion, and finished that deletion.

**Fix.** A read erases nothing in that case, and a restored turn serves again. The error stays retryable, because the
reader cannot tell damage that a restore will undo from permanent damage. Its message now names the damage.

**Test.** `readers_agree_on_a_response_with_one_missing_or_empty_object`, and `test_a_damaged_stored_response_is_not_returned` for the message.

**Cost.** None.
