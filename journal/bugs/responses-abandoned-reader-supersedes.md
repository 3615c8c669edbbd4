# Closed requests for a stream attached later, and superseded the open one

Found by an independent tester (a model) of stored and background responses. Script: `responses-abandoned-reader-supersedes`.

Requests for a waiting flex response's stream timed out and were repeated. The only open one ended with `stream_superseded`.

**Cause.** The search for the lease ran in a task that a disconnect did not end.

**Fix.** The search stops once its client has gone. An attachment that has begun still finishes.

**Test.** `tests/python/test_background_recovery.py`: `test_a_waiting_flex_response_outlives_its_gateway_and_its_closed_readers`. On 0.5.0 it fails before it gets to
the readers, so only the script shows this bug by itself.

**Cost.** None.
