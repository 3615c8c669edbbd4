# A gateway wrote usage records to a volume that had been replaced

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** 10 of 20 completed requests had a record, after a failed volume returned as another device, and after a migration with `cp -a`.
Until the next UTC hour, each write got EIO in the first case, and went to the detached volume in the second.

**Cause.** `is_in_place` compared inode numbers without device numbers, and the file had the same inode number on both volumes. The writer also kept
a file whose write had failed. The directory check for [late mounts](usage-late-mount-hides-records.md) later narrowed this to the first batch
after the replacement, because it runs before the writer waits for records.

**Fix.** Compare both numbers. After a write error other than a full volume, start a new file, with the unfinished line from its start. An empty
file is kept, so that a lasting error does not add a file each second.

**Tests.** `test_records_go_to_a_new_volume_with_the_same_inode_numbers` and `test_records_go_to_a_new_file_after_a_write_error`.
