# Two simulations ended with "holds deleted blocks" (L5)

**Found by** an independent tester (a model), with `simulate --faults` on seeds 1357 and 1540, blocks of 8,192 and 65,536 tokens, and an SSD of 10 MB/s.

**Cause.** No deletion was lost. One SSD job of such a block takes minutes, and pins it. The simulator gave the cluster 300 s after
the last request, and then reported the pinned block, which the index rightly no longer listed.

**Fix.** The 300 s now start when the SSD jobs that are queued at the last request have ended. The cleanup check of both runs then passes.
Seed 1540 then fails the recovery check, with 6 of 62 requests. That is no failure to recover. Its decode step is 30 ms and its deadline 30 s, and
each of the six ran one attempt and had produced 953 to 965 of its 1,000 tokens at the deadline. The same workload and step without faults
fail 22 requests, on 0.3.0 too. With a step of 25 ms, the seed completes all 62. An idle cluster must admit these requests, since
their answers may be short, so this stays: `no_admitted_answer_is_too_long_for_its_deadline` is expected to fail.

**Test.** `the_cleanup_check_waits_for_a_slow_ssd_job_that_pins_deleted_blocks` in `tests/simulate.rs`. Its command reports the leak without the fix.
