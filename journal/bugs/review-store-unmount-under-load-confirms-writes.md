# A store that was detached under load still confirmed writes

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-unmount-under-load-confirms-writes.py`.

**Symptom.** After `umount --lazy` under load, the empty mount point got `conversations`. Later writes got 200, and were gone when the volume returned.

**Cause.** A write that had passed the check of the volume got `ENOENT`, and created every missing level of its path, including the
directory that the check looks for.

**Fix.** The check returns the directory that it has found. A write creates one level at a time, only while that directory exists,
and never that one or an ancestor. The script and its control exit 0.

**The same mistake elsewhere.**

| Directory | Before | Now |
| --- | --- | --- |
| Usage log | A file that was no longer in place was replaced by one in the mount point. | The gateway remembers the mount point of its last file. While that is no mount point, records wait in memory, as on a full volume. A marker would not do, since operators may remove the directory, and a remount can change the device number. |
| Scheduler | The log was compacted into the mount point, and its write was confirmed. | Each write compares the directory with the locked one, before and after. A change of the rules waits for the log too. |
| Worker | Already compares its directory with the locked one. | Unchanged |

**Tests.** `a_write_that_is_open_at_a_detachment_creates_nothing`, `test_records_wait_while_their_volume_is_detached` and
`a_write_fails_while_the_volume_is_detached`.

**Cost.** A gateway that exits without its usage volume drops the waiting records, and logs their number. Before, they could be
recovered from below the mount. The check of that volume needs Linux 5.8. A scheduler whose directory was replaced needs a restart.

**Without the fix.** Both Rust tests fail with the checks removed from `create_directory` and `save_write`.
