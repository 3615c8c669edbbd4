# A worker without a free file descriptor crashes at a transfer

**Found by** an independent tester (a model), area: the final check of the promises. Script: `final-worker-panics-without-descriptors.py`.

**Symptom.** It exited with `cannot start a thread for transfers`. Release 0.5.0 does too.

**Cause.** A transfer thread's runtime starts at its first use and needs descriptors, and `spawn_transfer` expects that to succeed.

**Not fixed.** No fix was tried. The transfer could use a thread that already runs.

**Test.** `test_a_worker_without_a_free_descriptor_survives_its_first_transfer`, an expected failure.
