# A stalled drive cost the healthy ones their last revision

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-stalled-drive-hides-healthy-original.py`.

**Symptom.** A worker got SIGTERM while one drive had stalled. A copy of its healthy drive then started, and a deletion got a 200
while the original had the blocks. The next start also scrubbed the healthy drive.

**Cause.** The drives share each revision, which is announced once all have saved it. A drive is lost only after 30 s, and a
drain ends sooner.

**Fix.** With 0.75 s of its last wait left, a drain loses each drive that has an unfinished write, or an erasure that is 0.5 s old,
unless all have. The others save and announce the revision, and stop cleanly. A revision for each drive was rejected: a
stalled erasure, or a deletion that waits for a stalled write, keeps the next revision from beginning at all, and the healthy drives would still scrub.

**Tests.** `a_drain_announces_the_revision_of_a_healthy_drive_beside_a_stalled_one` and
`a_stalled_write_before_a_deletion_does_not_cost_a_healthy_drive_its_last_revision` in the store, and
`a_drain_beside_a_hung_write_stops_the_other_drive_cleanly` on processes. The script's copy is now also recognized by its inodes, so
a variant of it removes the copy's `kvfleet-v3.open-*` files, as if it were a snapshot. That fails before the fix and passes after it.

**Cost.** A drive that would have finished in those 0.75 s is scrubbed at the next start. The stalled drive itself ends as in a crash.
