# A pause of its gateway made another gateway revoke a new background response

Found by an independent tester (a model) of stored and background responses. Script: `responses-paused-gateway-false-cancel`.

A gateway paused between the admission and the write of the pending record. Its stream then ended with `response_cancelled`.

**Cause.** The attempt starts before the record exists. The gateway that got the worker's offer took the missing record for a deletion.

**Fix.** Only an outcome or a tombstone declines an offer. A task that is revoked reads the store before it reports a cancellation.

**Test.** `tests/python/test_background_recovery.py`: `test_an_offer_that_precedes_the_pending_record_does_not_revoke_the_response`.

**Cost.** A worker offers a lease without a record until that lease expires.
