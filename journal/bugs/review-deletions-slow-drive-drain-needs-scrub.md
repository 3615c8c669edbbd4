# A drain on a slow drive ended without a clean stop

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-slow-drive-drain-needs-scrub.py`.

**Symptom.** With an SSD that writes 80 MB/s, the start after SIGTERM scrubbed, and deletions stayed pending meanwhile.

**Cause.** A write can have hundreds of megabytes. A drain limited only the size of those that began after a slow one had ended.

**Fix.** 0.5 s after `worker.drain_timeout`, the worker aborts its writes. Each stops before its next system call, which has at most
16 MiB or one block, and erases its slots. Sizing every write by the measured rate was rejected: it changes the layout of normal
writes, and misses the first ones and those on a drive that has just become slow.

**Tests.** `a_drain_of_a_very_slow_drive_ends_in_a_clean_stop` in the worker, `an_aborted_write_leaves_no_block_and_is_no_failure_of_the_drive`
in the store, and `a_drain_aborts_the_writes_of_a_slow_drive_and_stops_cleanly` on processes.

**Cost.** The blocks of up to two writes of each drive are not kept. A drive that needs over 2 s for the two running system calls, or for
the sync after them, still ends as in a crash. With calls of 16 MiB, that is one below about 17 MB/s, by calculation.
