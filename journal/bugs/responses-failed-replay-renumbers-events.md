# A failed background response was replayed with other numbers

Found by an independent tester (a model) of stored and background responses. Script: `responses-failed-replay-renumbers-events`.

The replay had only `error` and `response.failed`, numbered from the client's `starting_after`.

**Cause.** A failed response stored no events.

**Fix.** The gateway that fails an answer stores its events, the error included. If that gateway was lost, they are unknown, and the replay
is as before. An error before the first token no longer has the number 2^64-1, since the start events always precede it.

**Test.** `tests/python/test_background_recovery.py`: `test_a_failed_response_is_replayed_with_its_events`.

**Cost.** The events of a failed response stay in the store until it expires or is deleted.
