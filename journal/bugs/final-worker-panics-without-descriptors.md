# A worker without a free file descriptor crashes at a transfer

**Found by** an independent tester (a model), area: the final check of the promises. Script: `final-worker-panics-without-descriptors.py`.

**Symptom.** It exited with `cannot start a thread for transfers`. Release 0.5.0 does too.

**Cause.** A transfer thread's runtime starts at its first use and needs descriptors, and `spawn_transfer` expects that to succeed.

**Fix.** If the thread cannot start, the transfer goes to a running thread of its class, then of the other class, and last to the control thread.
The next transfer tries the start again. The other runtimes that need descriptors are built at a node's start, where a failure is an ordinary error.

**Test.** `test_a_worker_without_a_free_descriptor_survives_its_first_transfer`, for both roles. It also checks that requests succeed afterwards.

**Cost.** While descriptors are short, a large transfer can delay small ones or heartbeats.
