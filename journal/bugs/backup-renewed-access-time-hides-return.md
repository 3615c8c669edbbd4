# A backup hid the return to an original scheduler directory

**Found by** the model that fixed `backup-backup-and-chmod-look-restored.md`, by reading. Script: `backup-renewed-access-time-hides-return.py`.

**Symptom.** Run `mv D D.original; cp -a D.original D`, and let a worker join, store blocks and stop. A day later, run
`rm -r D; mv D.original D; cp -a D D.backup`, and start without that worker. A deletion got a 200. So did one after the
return, `chown -R` and a backup or a new file beside the directory, at any age.

**Cause.** `is_read_and_renamed` drew conclusions from the order of three times: the log's access time, the directory's change time
and the parent's modification time. Each shows only the last such event, so later operations can put them in any order.

**Fix.** A directory counts as restored if all three follow its last use, in any order. A return sets all three, and no backup, `chown` or
`chmod` moves one back.

**Rejected.** A saved mode and owner do not reveal a `chown` to the same owner. Under `relatime` an access time within a day of the last write
is the first read, but other mount options and file systems renew it sooner. A file beside the directory that counts its changes would need
no times, but a scheduler may not own its parent. Counting every read as a restore would make each backup need `confirm-roster`.

**Tests.** `a_backup_that_renews_the_access_time_does_not_hide_a_return_to_the_original_directory`, and three new cases of
`a_chown_a_chmod_or_a_backup_does_not_hide_a_return_to_the_original_directory`, one of which was an expected failure.

**Still open.** A change of the directory's entries after the return looks like a scheduler's use of it. Expected failure:
`a_return_to_the_original_directory_is_noticed_after_a_change_of_its_entries`. For `noatime` and returns without a rename, see
`restore-original-files-restore-unnoticed.md`.

**Cost.** A backup beside the directory and a `chown` or `chmod` after the last write now count as a restore in either order. For a majority
that means 202 until `confirm-roster`. Two such cases left `a_move_or_a_backup_of_a_stopped_scheduler_does_not_count_as_a_lost_disk`, and
`a_chmod_before_a_backup_does_not_count_as_a_lost_disk` is now an expected failure.
