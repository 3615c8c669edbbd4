# Later admissions made admitted requests miss their deadlines

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-later-admissions-break-deadline.py`.

**Symptom.** Six answers that need 12 s of a 16 s deadline all failed once 100 later requests had slowed their batches.

**Cause.** A booked sequence had no deadline.

**Fix.** `load/decode/deadlines.rs` derives the mean context with which each sequence produces its certain tokens in
time. A request that would exceed it goes elsewhere or is refused. In the script, all six now end within 14.9 s, and 50
of the 100 are refused.

**Limits.** With unconditional protection, one tenant could reserve every worker with a few long answers whose deadlines
allow only an empty batch. So another tenant avoids such a worker, but is refused only beyond an equal share of its
memory. Only `min_tokens`, or `max_tokens` with `ignore_eos`, is protected, as in the request's own admission. A
scheduler that starts later does not know the deadlines, because reports omit them.

**Test.** `later_requests_slow_a_batch_only_as_far_as_its_deadlines_or_their_share_allow`.

**Cost.** `simulate --short-run --workload tight-deadlines --load 1.5` has 87.1% good requests, against 87.4% in 0.3.0
(one run each, with all admission fixes).
