# A repeated sync confirmed a deletion whose bytes were still on the drive

**Found by** an independent tester (a model), area: drives and the pool. Script: `pool-retried-fsync-confirms-deletion.py`.

**Symptom.** The device of a worker's only drive failed its writes for 2.5 s during a deletion. The deletion got 200, and after a remount the
data file had 81 of the salt's 104 values. Release 0.5.0 has it too.

**Cause.** Later values had replaced them only in the page cache. Linux reports a failed writeback once and then treats the pages as clean, so
the round's second sync succeeded without writing them.

**Fix.** The sync that follows a failed one first truncates that pair of files. A worker that did not stop cleanly drops its files' clean pages
before the scrub, which would otherwise verify the page cache instead of the device. That second part has no test.

**Test.** `a_sync_after_a_failed_one_leaves_no_overwritten_bytes`.

**Cost.** One failed sync loses the blocks of that size on that drive, and each is found missing only when it is read. With several drives, an I/O
error loses the drive anyway. After a crash, the scrub reads small blocks from the device.
