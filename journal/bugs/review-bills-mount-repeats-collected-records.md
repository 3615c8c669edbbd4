# A mount repeats usage records that were collected by copying (open)

**Found by** an independent tester (a model) of [the fix for late mounts](usage-late-mount-hides-records.md), which caused it.

**Symptom.** A job copied each past hour's file and billed it. After an empty volume was mounted over the directory, the current file got
every record since the gateway's start, so 20 requests were billed as 10 and 20. One `kvfleet usage` over both batches is right.

**Cause.** The gateway copies each hidden file that still exists, and cannot detect that the operator has a copy.

**Fix.** None was built. Skipping past hours would hide uncollected records again, which is worse. `docs/tenants.md` says to remove collected files.

**Test.** `test_a_mount_does_not_repeat_records_that_were_collected_by_copying` is an expected failure.
