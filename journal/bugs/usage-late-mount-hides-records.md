# A late mount hid a gateway's usage records

**Found by** a developer (a model), as the same case as [the response store's](store-gateway-starts-before-mount.md), which an independent tester (a model) of the
operator's tools had found.

**Symptom.** A gateway started before its usage volume was mounted. `kvfleet usage` lacked every record from before the mount.

**Cause.** The gateway only started a new file on the volume. The earlier ones stayed below the mount point.

**Fix.** The writer keeps a descriptor of its directory, and the names of its files. Before each batch, once a second and at its exit, it compares that
directory with the one at the path. If they differ and `/proc/self/fd` still gives the old path, a mount is the cause: a rename, a removal and an
unmount each change that name. It then appends the hidden lines to its current file, in chunks between new records.

| Choice | Reason |
| --- | --- |
| The current file, not the old names | A collector may have finished the past hours, or could take a partial copy. |
| The originals stay | The mount may not last, and then they are the only copy. |
| Only the process's own files | Gateways can share a directory, and each would copy all. |
| Bytes that the volume has under the same name are skipped | An operator may copy the directory before the mount. |

A record whose write overlaps the mount can appear twice. `kvfleet usage` merges the two.

**Test.** `test_the_records_that_a_mount_hides_are_copied_once` fails without the fix. `test_collected_records_are_not_copied` and
`a_hidden_file_yields_each_complete_line_that_its_visible_copy_lacks` check that nothing else is copied.

A tester of this fix (a model) found that the descriptor kept an unmounted device in use while a record waited, so `e2fsck` refused it.
Each attempt to create a file now releases it first. `test_records_wait_while_their_volume_is_detached` checks that.

**Cost.** One descriptor, and one `stat` for each batch or idle second.

**What remains.** The files of a process that exits before the mount, or before its copy ends. No descriptor leads to them then, and a view below a mount
needs `CAP_SYS_ADMIN`. Refusing a directory that is no mount point would refuse ordinary use.
`test_the_usage_records_of_a_gateway_that_starts_before_the_mount_are_kept` mounts after the exit, and is still an expected failure.
