# `up` can fail to start on a volume without a free block (open)

**Found by** an independent tester (a model), area: the latest fixes. Script: the tester's `final-up-full-volume-fails-or-hangs.py`.

**Symptom.** Another file takes all free space while `up` is stopped. In 8 of 8 runs, the first or second restart failed with `No space left on device`,
or waited for the schedulers to save their logs and exited after 120 s. Nothing is lost, and a start with free space works. 0.3.0 fails too.

**Cause.** `cluster.json` and the schedulers' logs need a block. [The earlier fix](bug-verify-up-fails-on-full-volume.md) covered only the config file.

**Status.** No fix was tried, for lack of time. The SSD tiers leave a reserve, so they cannot cause this.

**Test.** `up_starts_again_on_a_volume_without_a_free_block` is an expected failure.

**Cost.** None.
