# A failed creation on a slow volume left its input

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-failed-creation-keeps-input.py`.

**Symptom.** With 1.5 s for each `fsync`, 1 of 50 background requests that got 502 left its input and prompt. No client had the id to delete them.

**Cause.** The recovery of its entry ran before the writes that had timed out, and before the fence. It found nothing and dropped the entry.

**Fix.** The recovery deletes every response whose id no client has, and the tombstones [reject the late writes](history-late-write-undoes-deletion.md).
The script exits 0 in 2 of 2 runs.

**Test.** `test_a_late_write_of_a_failed_creation_leaves_no_text`, which fails without the fix.

**Cost.** Seven empty objects for each failed creation, until they expire.

**Limit.** If that deletion fails and the store has neither a record nor a fence, the entry is dropped as before, so that entries do not accumulate in a store that rejects writes.
