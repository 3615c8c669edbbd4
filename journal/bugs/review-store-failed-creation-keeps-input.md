# A failed creation on a slow volume left its input

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-failed-creation-keeps-input.py`.

**Symptom.** With 1.5 s for each `fsync`, 1 of 50 background requests that got 502 left its input and prompt. No client had the id to delete them.

**Cause.** The recovery of its entry ran before the writes that had timed out, and before the fence. It found nothing and dropped the entry.

**Tried and reverted.** The recovery deleted every response whose id no client has, so that its tombstones [rejected the late writes](history-late-write-undoes-deletion.md).
The script then exited 0 in 2 of 2 runs. But the same tester showed a regression (`review-store-tombstone-backlog-delays-recovery.py`): after 6,000 failed creations, their deletions
filled one pass of the recovery, and an accepted response of a lost gateway failed at its deadline.

**Open.** `test_a_late_write_of_a_failed_creation_leaves_no_text` is expected to fail. A fix could delete only after a save that has timed out, with a bounded number of such entries in each pass.
