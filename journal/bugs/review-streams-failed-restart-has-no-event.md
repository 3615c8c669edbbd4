# A restarted response that failed ended its resumed stream without an event

Found by an independent tester (a model) of streams. Script: `review-streams-failed-restart-has-no-event`.

The stream had status 200 and an empty body.

**Cause.** On the simulated engine a restart keeps its numbers, so the failure had numbers that the client already had.

**Fix.** A client beyond the end of a failed response gets an `error` event. A replay cannot tell a client that is exactly at
the number of `response.failed` from one that has read it, and gives it no event.

**Test.** `tests/python/test_background_recovery.py`: `test_a_failed_response_is_replayed_with_its_events`.

**Cost.** None.
