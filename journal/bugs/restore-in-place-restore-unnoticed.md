# A restore in place went unnoticed unless a worker had joined since the backup

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-in-place-restore-unnoticed.py`.

**Symptom.** Back up all schedulers, get a 202 for a deletion while the workers are stopped, stop the rest, and run
`cp -a BACKUP/. DIRECTORY`. After the start, the deleted documents hit, and the tenant's status had no pending deletion
and a confirmed roster.

**Cause.** The marker's name counted only joins. `cp` overwrote the file of that name, which kept its birth time.

**Fix.** The name counts deletions too. The script and its control exit 0: the record is still lost, as documented, but the
roster is unconfirmed.

The tester also suspected that a restored scheduler cannot start on a full volume, because it appended to its log at the
start. That was not reproduced. The start now writes nothing for a restored directory; the first ordinary write saves the
loss and then creates the marker.

**Test.** `a_restore_counts_as_a_lost_disk_and_other_file_operations_do_not` runs each case after a join and after a
deletion, and checks that a start does not extend the log. The simulator has no directories, so its seeds do not cover the marker.

**Cost.** A recursive copy of a running scheduler's directory can report a vanished marker if a deletion is saved meanwhile.
A backup needs only the log.
