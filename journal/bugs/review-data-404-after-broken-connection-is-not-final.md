# After a broken connection, `GET` gave 404 and later 200

**Found by.** An independent tester (a model) of stored data, with the script of this name.

**Symptom.** A proxy closed only the client's side of a stream. `GET` gave 404 while the answer was generated, and 200 after it.

**Cause.** Before its turn is written, the store has nothing of a response without `background`, and a reader reported
that as "never stored".

**Fix.** Until the deadline in the id, a reader waits for the outcome and then gives a retryable error. A stream that
ends without a commit writes the response's tombstone, and erases its turn if its save had begun.

**Test.** `test_a_read_misses_a_streamed_response_only_if_it_is_never_stored` in `tests/python/test_store_faults.py`,
`a_miss_is_final_only_after_the_deadline_or_a_fence` and `an_abandoned_response_keeps_its_turn_only_if_it_is_committed`.

**Cost.** A stored stream that fails or is closed writes two empty objects, or three during its save. `GET` of a response in
progress takes up to 10 s instead of giving 404. After the loss of its gateway it gives 502 until the deadline or a `DELETE`.

**A bug of the first fix.** The id had 31 bits of its deadline in milliseconds, which repeat after 25 days and are random in 0.5.0. So a reader trusted them only
if they matched the id's expiry less its own retention, and a gateway with another retention gave 404. Without `background` they are now seconds, which need no
such check. The test is `test_a_gateway_with_another_retention_waits_for_a_response`. Under 0.1% of the ids of 0.5.0 that were never stored now get 502 for a time.

**Limit.** For an id of 0.5.0, at a reader of 0.5.0, and on a wall clock that is past the deadline, a response without a turn still gives 404. That release writes
nothing before its save, and its reader cannot be changed.
