# A failed creation on a slow volume left its input

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-failed-creation-keeps-input.py`.

**Symptom.** With 1.5 s for each `fsync`, 1 of 50 background requests that got 502 left its input and prompt. No client had the id to delete them.

**Cause.** The recovery of its entry ran before the writes that had timed out, and before the fence. It found nothing and dropped the entry.

**Tried and reverted.** The recovery deleted every response whose id no client has, so that its tombstones [rejected the late writes](history-late-write-undoes-deletion.md).
The script then exited 0 in 2 of 2 runs. But the same tester showed a regression (`review-store-tombstone-backlog-delays-recovery.py`): after 6,000 failed creations, their deletions
filled one pass of the recovery, and an accepted response of a lost gateway failed at its deadline.

**Fix.** In a bucket, the recovery writes three tombstones instead of removing three objects, which takes as many round trips. In a directory, a write whose call has
ended stops once it has created its temporary file, and the recovery removes those files first, so it needs no sync. A pass takes the accepted responses first, and at most 512 failed creations.
That holds only for a gateway's own entries, [not for those of a lost one](review-store-lost-gateway-backlog-delays-recovery.md).

**Tests.** `test_a_late_write_of_a_failed_creation_leaves_no_text`, `a_write_to_a_directory_does_not_start_after_its_call_has_timed_out` and
`a_backlog_of_failed_creations_does_not_lengthen_a_pass`. The two scripts were not kept, so neither was run again.

**Cost.** A failed creation leaves three more empty objects in a bucket until it expires, and its entry stays while the bucket rejects writes.
