# A `chmod` and a backup looked like a restore

**Found by** an independent tester (a model) of backups and the operator's tools. Script: the tester's `backup-backup-and-chmod-look-restored.py`.

**Symptom.** Stop the only scheduler, run `chmod 700 D; cp D/kvfleet-v3.log D.backup`, and start it. Deletions got a 202 until
`confirm-roster`. It was a regression from `restore-original-files-restore-unnoticed.md`.

**Cause.** `is_read_and_renamed` took any later modification of the parent for the rename's.

**Status: open.** The fix was undone. It ignored a change of the directory before the read, and so missed a real return that a
backup followed (`backup-renewed-access-time-hides-return.md`). Both histories leave the same times, and a false 200 is worse than a false 202.

**Test.** `a_chmod_before_a_backup_does_not_count_as_a_lost_disk` is expected to fail.
