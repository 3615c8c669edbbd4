# A second restore went unnoticed

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `ops-repeated-restore-unnoticed.py`.

**Symptom.** Back up each `kvfleet-v3.log`, and let workers join while the others are stopped. Copy the backups over the logs, start, stop
before `confirm-roster`, and copy them again. A deletion got a 200 without the stopped workers.

**Cause.** The marker after the first restore had the backup's own number of changes, so it was valid for that backup and all later ones.

**Fix.** The first write after a restore saves a random id in the log, on which the marker's name depends. Counting the loss as a change
would not have covered a later backup.

**Test.** `a_second_restore_counts_as_a_lost_disk_whichever_backup_it_uses`.

**Cost.** One field in a restored log. Release 0.3.0 drops it at a compaction, so after a downgrade that log can look restored again.
