# A backup of a running scheduler can count as a restore

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-live-backup-looks-restored.py`.

**Status: open.**

**Symptom.** Copy the log of the only scheduler while it is idle, change an entry of the parent directory, and restart with `chown -R`. Deletions get a 202 until `confirm-roster`.

**Cause.** A lone scheduler writes nothing at SIGTERM, so the read follows its last write. This is the cost of `backup-renewed-access-time-hides-return.md`.
A write at every stop would narrow it to crashes; that was not tried.

**Test.** `a_chown_after_a_backup_and_a_change_of_the_parent_does_not_count_as_a_lost_disk` has the same file times, and is expected to fail.
