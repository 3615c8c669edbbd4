# A background stream's failure was saved too late for its deadline

**Found by** independent testers (models) of stored responses and of the history of requests. Script: `responses-failed-replay-renumbers-events.py`,
which broke again on a loaded machine after the [fix of the lost token](history-error-event-takes-token-number.md).

**Symptoms.** The live `error` event repeated the last number, while its replay had the next. Separately, one resumed stream ended 0.8 s after its
deadline while the store was cut off. That run was not kept, so its cause is from reading.

**Causes.** The save began at the failure time, and had 12 ms for three durable writes and the cleanup. After the `error` event, the stream waited up to 2 s for
`response.failed`, whatever the state of the store. An attached gateway also took the deadline from its wall clock, and waited 10 s once that had passed.

**Fix.** A response with a reader fails 500 ms early if it has had no token for 1 s, unless it is in its prefill. The event takes its number at the commit, before the
cleanup. Probes in those 500 ms show whether the store is stalled, and then the stream ends with its `error`. An attached gateway takes the deadline of the lease.
The script exits 0 in 3 of 3 runs at a load average of about 70 on 32 cores.

**Rejected.** Failing every response 500 ms early would lose healthy answers. An early claim would conflict with the claim of a worker's replacement.

**Tests.** `test_a_stalled_stream_stores_its_failure_before_the_deadline` and `test_a_resumed_stream_ends_at_the_deadline_while_the_store_is_stalled`.
`test_a_failed_response_is_replayed_with_its_events` accepts the repeated number only from a stream that lasted to its deadline.

**Cost.** A stalled answer that would have resumed and ended in its last 500 ms fails.

**Open.** An answer that still runs at its deadline has 12 ms. No fix covers every store: the event must precede the deadline, and until the store has
answered, another gateway may give its number to a token. `response.failed` can follow the deadline on a store that is slow but not stalled.
`test_known_issues_background.py` has an expected failure for each.

**Without the fix.** The two tests that pass on any of 10 and 5 attempts fail in all attempts on a binary from before the fix.
