# A false 200 after a hard-link backup was moved into the original directory

**Found by** an independent tester (a model) of the deletion and store fixes. Script: the tester's `marker-hard-link-files-restore-unnoticed.py`.

**Symptom.** Back up each scheduler with `cp -al`, and send 400 deletions to compact the logs. Let two workers join and store blocks
while the others are stopped. Stop everything, run `rm DIRECTORY/*; mv BACKUP/* DIRECTORY`, and start the earlier workers.
A deletion got a 200 without the two.

**Cause.** The marker and the directory keep their birth times, and the backup's link keeps the name with the earlier change count.

**Fix.** While the marker has several links, each write also sets its length to the change count. All links share that length, and
a log with fewer changes counts as restored.

**Test.** `hard_links_in_the_original_directory_count_as_a_lost_disk_if_their_log_is_behind`. The expected failure
`a_snapshot_is_noticed_although_...` emulates a snapshot with a hard link, so it now also restores the length, as a rollback does.

**Cost.** One `lstat` for each write of the log. A linked marker is a sparse file with one byte of length for each change.
Like the rename, the length is not synced.
