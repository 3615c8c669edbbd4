# `chown -R` hid the return to an original scheduler directory

**Found by** an independent tester (a model) of backups and the operator's tools. Script: the tester's `backup-chown-hides-renamed-directory.py`.

**Symptom.** Run `mv D D.original; cp -a D.original D` for each scheduler. Let two workers join, store blocks and stop. Run
`rm -r D; mv D.original D; chown -R UID D`, and start without those workers. A deletion got a 200.

**Cause.** `is_read_and_renamed` took a later change time of the log as proof that there was no rename.

**Fix.** `chown` overwrites the change times, but the parent's modification time still dates the rename. A directory also counts as
restored if its log was read, then its parent was modified, and then it was changed.

That still missed a return if the parent changed again after the `chown`, or the log was read after it.
`backup-renewed-access-time-hides-return.md` has the present rule, which ignores the order.

**Test.** `a_chown_a_chmod_or_a_backup_does_not_hide_a_return_to_the_original_directory`.

**Cost.** A backup, then a change of the parent's entries, then `chown` or `chmod`, all in one stop, gives the same times, and now counts as a restore.
For a majority that means 202 until `confirm-roster`. Expected failure: `a_chown_after_a_backup_and_a_change_of_the_parent_does_not_count_as_a_lost_disk`.
