# A background response failed long before its deadline

Found by an independent tester (a model) of streams. Script: `review-streams-background-fails-before-deadline`.

After 25 s without a decode worker, a response with a deadline of 300 s was stored as `failed`.

**Cause.** It had the limit of any request: 10 s without workers.

**Fix.** A background response waits until its deadline. A flex response that has neither started nor moved keeps the limit,
since that failure is what moves it to another version.

**Test.** `tests/python/test_background_recovery.py`: `test_a_response_waits_for_workers_until_its_deadline`.

**Cost.** A response whose version has stopped fails only at its deadline. Every response without progress now polls the store for
another outcome, so that a gateway that is cut off from the workers ends its stream.
