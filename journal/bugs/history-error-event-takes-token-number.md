# A resumed background stream lost a token after `deadline_exceeded`

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-error-event-takes-token-number.py`.

**Symptom.** A gateway was paused beyond the deadline while another completed the response. Its stream ended with an error under the next sequence
number, and a resumption after that number skipped a token.

**Cause.** The [early error](responses-failure-event-after-deadline.md) took a number before the store had decided the outcome.

**Fix.** Until the failure is stored, the error repeats the last number. The script and its control exit 0.

**Test.** `test_the_error_at_the_deadline_does_not_wait_for_the_store`. `test_a_failed_response_is_replayed_with_its_events` now accepts either number
for the live error, since that depends on the latency of the store. A [later fix](store-failure-saved-too-late.md) narrows that.

**Cost.** If the failure is then stored, the live stream skips one number before `response.failed`. The first stream still reports a failure of a
response that completed.
