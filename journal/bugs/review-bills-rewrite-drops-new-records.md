# A rewrite after failed syncs dropped new usage records

**Found by** an independent tester (a model) of [the fix for failed syncs](operator-usage-failed-sync-loses-records.md), which caused it.

**Symptom.** `fdatasync` failed for a minute at 3,300 requests a second, on a volume that kept every byte. 750 of 269,334 records were missing.
After the volume had recovered, new records were not synced for up to a minute, and counted as dropped.

**Cause.** Rewritten records counted toward the queue's limit, so a rewrite of 65,536 made the empty queue discard every new record.
A file was never synced again after a failure, so nothing detected the recovery before the delayed rewrite.

**Fix.** A rewrite has its own counter, which only the exit reads. A failed file is still synced after each write. Its records are
rewritten regardless, but a successful sync makes the rewrite due immediately, and with it a new file.

**Tests.** `a_rewrite_does_not_drop_new_records` and `a_successful_sync_ends_the_rewrite_delay`.

**Cost.** Up to 65,536 new records wait in memory beside those of a rewrite. One sync attempt a second on a failing volume under load.

**What remains.** `kvfleet_gateway_dropped_usage_records_total` counts the unretained records of a failed sync even if the volume has kept them.
