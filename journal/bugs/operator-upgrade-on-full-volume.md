# An upgraded worker could not open a directory on a full volume

**Found by** an independent tester (a model) in the area of operators' tools. Script:
`deletions/operator-upgrade-on-full-volume.py`.

**Symptom.** The worker ran without its SSD tier: 0 of 90 documents hit, and deletions erased nothing.

**Cause.** The conversions of the log and of format 1 write new files, and earlier releases left no free byte.

**Fix.** While opening fails for lack of space, `retry_with_freed_space` cuts the size of the reserve from the end of
the largest data file and tries again. Each conversion was already safe to repeat. It cuts nothing if the volume has no
free inode.

**Tests.** `small_volume::a_directory_opens_on_a_volume_that_an_earlier_release_has_filled`, for both formats; it fails
without the retry. The script and its control exit 0; 58 of 90 documents hit on the two volumes of 1 MiB, which cannot
hold all of them.

**Cost.** The blocks in the last slots, whatever their age.
