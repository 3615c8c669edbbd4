# A response that was deleted during its commit was billed as cancelled

**Found by** an independent tester (a model).

**Symptom.** A bucket applied the commit of a background response and delayed its reply. A client read the answer and deleted it. The usage record said `cancelled`.

**Cause.** The repeated commit found a tombstone, which looks the same after the deletion of a response in progress.

**Fix.** The deletion of a complete background response first writes the empty object `ID.completed`. A gateway that finds it, and whose events the store had accepted,
bills its answer as completed. Only the first events are accepted, so another generation cannot take that bill. A checksum in the marker would have outlived the text.

**Test.** `test_a_response_that_is_deleted_during_its_commit_is_billed_by_its_outcome`, whose case with a commit fails without the fix.

**Cost.** One more read and one more write for the deletion of a background response, which were not timed.

**Limit.** A gateway of 0.5.0 writes no marker, and a marker that cannot be written does not prevent the deletion. The record then says `cancelled`.
