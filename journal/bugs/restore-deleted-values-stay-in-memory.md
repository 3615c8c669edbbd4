# 320 bytes of a deleted value stayed in a worker's heap

**Found by** an independent tester (a model) of restores. Script: the tester's `restore-deleted-values-stay-in-memory.py`.

**Symptom.** Put values of 3 MB without certificates, delete the tenant, and search the workers' memory.

**Cause and fix.** This is the checksum's state of `deleted-bytes-stay-in-dram.md`. The tester's binary was built before
that fix. The script finds 320 bytes in each worker with that binary, and none with two later ones.

**Test.** `deleted_values_leave_the_transfer_buffers`.
