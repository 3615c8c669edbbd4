# A background stream got its error after the deadline

Found by an independent tester (a model) of stored and background responses. Script: `responses-failure-event-after-deadline`.

With a deadline of 3 s, the error came after 3.28 s, and after 12.97 s if the store hung.

**Cause.** The failure was stored before its event was sent.

**Fix.** The `error` event waits for the store only until the deadline, and `response.failed` follows once it is stored. Both cases of the
script get the error after 2.99 s.

**Test.** `tests/python/test_background_recovery.py`: `test_the_error_at_the_deadline_does_not_wait_for_the_store`.

**Cost.** The error can precede the stored outcome. A gateway that is cut off can send it for a response that another one completes.
