# Later admissions made admitted requests miss their deadlines

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-later-admissions-break-deadline.py`.

**Symptom.** Six answers that need 12 s of a 16 s deadline all failed once 100 later requests had slowed their batches.

**Cause.** A booked sequence had no deadline.

**Fix.** `load/decode/deadlines.rs` derives the mean context with which each sequence produces its certain tokens in
time. A request that would exceed it goes elsewhere or is refused. In the script, all six now end within 14.9 s, and 50
of the 100 are refused.

**Limits.** With unconditional protection, one tenant could reserve every worker with a few long answers whose deadlines
allow only an empty batch. So another tenant avoids such a worker, but is refused only beyond its max-min share of its
memory. Refusals protect only the certain tokens of an answer. A
scheduler that starts later does not know the deadlines, because reports omit them.

**Test.** `later_requests_slow_a_batch_only_as_far_as_its_deadlines_or_their_share_allow`.

**Cost.** `simulate --short-run --workload tight-deadlines --load 1.5` has 87.1% good requests, against 87.4% in 0.3.0
(one run each, with all admission fixes).

**A wider margin.** On later builds the script failed in 7 of 17 runs, with 58 to 67 later requests admitted. The margin of 1.8 standard
deviations covers chance, but not an error of the learned lengths. With 3.6, 12 of 12 runs passed, with 50 to 55 admitted.
`a_tight_deadline_holds_if_later_answers_are_twice_as_long_as_predicted` allows 38 requests, and the old margin admits 39.
