# One read at a gateway with a fast clock failed a healthy background response

Found by an independent tester (a model) of suspected bugs. Script: `suspects-fast-clock-fails-background-response`.

A gateway whose wall clock was 30 s ahead stored `failed` for a response that was 1 s old.

**Cause.** A read compared another gateway's deadline with its own wall clock. An attachment took its timeout from that comparison too.

**Fix.** A read fails an overdue response only if no worker reports its lease and its holder has no heartbeat, or an hour after the
deadline. An attachment takes its deadline from the lease alone.

**Test.** `tests/python/test_background_recovery.py`: `test_a_fast_wall_clock_does_not_fail_a_response`, which moves the stored deadline instead of a clock.

**A bug of the first fix.** The history checker (seed 7101, a full store) read `in_progress` after the deadline, because the holder was
alive but could not save. Such a read now waits up to 4 s for the outcome, and otherwise gives `store_failed`. The test is
`test_a_response_is_not_in_progress_after_its_deadline`.

A waiting flex response has no lease that could show a reader's clock to be fast, so it kept reading as `in_progress`. A gateway's heartbeat now says whether it
has missed the deadline of a save, and a reader then applies the same rule. The test is `test_an_overdue_flex_response_that_cannot_be_saved_is_not_in_progress`.

**Cost.** That wait, and one more read of the store for an overdue flex response.
