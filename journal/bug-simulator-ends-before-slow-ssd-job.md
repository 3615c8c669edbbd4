# Two simulations ended with "holds deleted blocks" (L5)

**Found by** an independent tester (a model), with `simulate --faults` on seeds 1357 and 1540, blocks of 8,192 and 65,536 tokens, and an SSD of 10 MB/s.

**Cause.** No deletion was lost. One SSD job of such a block takes minutes, and pins it. The simulator gave the cluster 300 s after
the last request, and then reported the pinned block, which the index rightly no longer listed.

**Fix.** The 300 s now start when the SSD jobs that are queued at the last request have ended. The cleanup check of both runs then passes.
Seed 1540 then fails the recovery check, with 6 of 62 requests. That was not traced.

**Test.** `the_cleanup_check_waits_for_a_slow_ssd_job_that_pins_deleted_blocks` in `tests/simulate.rs`. Its command reports the leak without the fix.
