# A mount over a remounted usage volume hid its records

**Found by** an independent tester (a model) of [the fix for late mounts](usage-late-mount-hides-records.md).

**Symptom.** The usage volume was unmounted and mounted again, and later another one was mounted over it. The running gateway copied
nothing, so 10 of 40 records were visible.

**Cause.** The gateway kept the descriptor of the detached mount, which cannot detect a later mount. If it released that descriptor
instead, it also discarded the names of its files.

**Fix.** The names stay until a mount hides them. Each new file stores a new descriptor, and the periodic check opens one when the same
directory has returned to its path.

**Test.** `test_the_records_of_a_remounted_volume_are_copied`.

**Cost.** One `readlink` for each batch or idle second.

**What remains.** The gateway must see the returned volume before the next mount. That takes up to a second, or one record if the
volume's device number has changed. `test_a_mount_immediately_after_a_remount_hides_no_record` is an expected failure.
