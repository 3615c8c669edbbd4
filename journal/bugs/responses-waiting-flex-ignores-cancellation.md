# A waiting flex response did not notice its cancellation at another gateway

Found by an independent tester (a model) of stored and background responses. Script: `responses-waiting-flex-ignores-cancellation`.

Its stream stayed open for three quarters of the timeout, and ended with `stream_superseded`.

**Cause.** A cancellation reaches other gateways through leases, and a waiting response has none.

**Fix.** A flex response without progress looks for an outcome in the store: once a second while it has a reader, and otherwise every
30 s. The script's stream ends with `response_cancelled` after 1.0 s.

**Test.** `tests/python/test_background_recovery.py`: `test_a_waiting_flex_response_learns_of_its_cancellation_elsewhere`.

**Cost.** Those reads of the store.
