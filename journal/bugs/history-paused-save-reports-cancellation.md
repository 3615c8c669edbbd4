# After a gateway's pause, a stream ended with `response_cancelled`

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-paused-save-reports-cancellation.py`.

**Symptom.** A gateway was paused for 14 s during the saves of 30 stored streams. Up to 26 ended with that error, which is not retryable, although nobody had deleted them.

**Cause.** Another gateway abandons such a save after 10 s, with the same tombstones as a deletion. Each step of the save has its own timeout, so the first gateway went on and found them.

**Fix.** Tombstones that a stream's save finds 10 s or more after its start give `store_failed`. The abandonment counted those 10 s from a heartbeat that can be 1.25 s older than the save, so it now waits that much longer.

**Rejected.** One timeout for the whole save would fail the saves of a slow store that succeed today.

**Test.** `test_a_save_that_another_gateway_abandons_fails_with_a_retryable_error`.

**Cost.** A lost gateway's interrupted save is decided 1.25 s later. A real deletion during a save of over 10 s gives `store_failed` too.
