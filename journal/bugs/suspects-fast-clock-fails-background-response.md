# One read at a gateway with a fast clock failed a healthy background response

Found by an independent tester (a model) of suspected bugs. Script: `suspects-fast-clock-fails-background-response`.

A gateway whose wall clock was 30 s ahead stored `failed` for a response that was 1 s old.

**Cause.** A read compared another gateway's deadline with its own wall clock. An attachment took its timeout from that comparison too.

**Fix.** A read fails an overdue response only if no worker reports its lease and its holder has no heartbeat, or an hour after the
deadline. An attachment takes its deadline from the lease alone.

**Test.** `tests/python/test_background_recovery.py`: `test_a_fast_wall_clock_does_not_fail_a_response`, which moves the stored deadline instead of a clock.

**Cost.** A response whose gateway dies just before the deadline can read as `in_progress` for a few seconds after it.
