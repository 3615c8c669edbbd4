# A lower retention made a deletion miss a response in progress

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** `DELETE` got 404 at a gateway with a lower retention than the response's, and the response was then stored.
With a retention of 0, earlier responses could not be deleted and never expired.

**Script.** `lost-data/responses-lowered-retention-refuses-deletion.py`. It exits 0, also with `--control`.

**Cause.** An id whose expiry lay beyond this gateway's retention counted as made up, so that it could not keep a
conversation from expiring. A retention of 0 closed the store.

**Fix.** Any unexpired id gets its tombstone. Expiry counts a tombstone for at most 7 days, the longest deadline. A
retention of 0 only keeps new responses from being stored.

**Test.** `crates/gateway/src/storage/tests.rs`: `the_deletion_of_an_id_with_a_longer_retention_holds_and_expires`;
`tests/python/test_stored_responses.py`: `test_earlier_responses_can_be_deleted_with_a_retention_of_0`.

**Cost.** A gateway with a retention of 0 opens its store.
