# A restart claim without an attempt made the next gateway discard the only lease

Found by an independent tester (a model) of stored and background responses. Script: `responses-unstarted-restart-drops-lease`.

A gateway was killed just after its restart claim. The response read as `in_progress` until its deadline.

**Cause.** No attachment may cross a restart claim, and nothing else could continue the response.

**Fix.** The lease is still discarded, but the response then starts again from its stored prompt. The script no longer reaches its
window, because a reader no longer causes a restart. So the test writes such a claim itself.

**Test.** `tests/python/test_background_recovery.py`: `test_a_response_that_loses_its_gateway_and_worker_completes_without_a_request`.

**Cost.** On a real engine, a client that has tokens of the discarded lease must read the stream from its start.

**The script under load.** Its mock bucket answers a missing key without `NoSuchKey`, which a gateway now takes for an absent bucket. So a
response that needs such a read never gets an outcome, and the set-up fails. With nine copies on two cores, that happened in 6 of 27 runs. It
happened in 0 of 27 once the mock sent that code. Both copies of the script also answered listings.
