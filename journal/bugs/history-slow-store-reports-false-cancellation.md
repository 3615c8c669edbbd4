# With a slow store, the stream of a completed response reported a cancellation

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-slow-store-reports-false-cancellation.py`.

**Symptom.** A stream that was resumed during the save ended with `response_cancelled`, while `GET` returned the response.

**Cause.** `Revoked` stood for any other outcome, and reached the client unchanged if the store did not explain it by the deadline.

**Fix.** The stream then reports an unknown outcome. The script and its control exit 0.

**Test.** `test_an_outcome_that_cannot_be_read_is_not_reported_as_a_cancellation`.

**Cost.** A true cancellation gets that error too while the store stalls.
