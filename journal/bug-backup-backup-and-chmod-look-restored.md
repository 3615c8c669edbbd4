# A `chmod` and a backup looked like a restore

**Found by** an independent tester (a model) of backups and the operator's tools. Script: the tester's `backup-backup-and-chmod-look-restored.py`.

**Symptom.** Stop the only scheduler, run `chmod 700 D; cp D/kvfleet-v3.log D.backup`, and start it. Deletions got a 202 until
`confirm-roster`. It was a regression from `bug-restore-original-files-restore-unnoticed.md`.

**Cause.** `is_read_and_renamed` took any later modification of the parent for the rename's.

**Fix.** A return from a copy follows the read that made the copy. A change of the directory before the read no longer counts, unless
the parent changed within 20 ms of it, as in a rename.

**Test.** `a_chmod_before_a_backup_does_not_count_as_a_lost_disk`.

**Cost.** By reading, a real return is now missed if a backup beside the directory follows it before the start and renews the log's access time.
With `relatime` that needs a copy that is over a day old. Saving the directory's mode could tell most such cases apart; that was not built.
