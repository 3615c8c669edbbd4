# A response read as completed without its turn

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** After a kill of the gateway or a reset connection to S3 during the save, `GET` said `completed`, and every
follow-up got `previous_response_not_found`.

**Script.** `lost-data/responses-completed-without-turn.py`. It exits 0, also with `--control`.

**Cause.** The turn and the response were written at once. A read checked only the response, and a follow-up only the
turn. A deletion that was interrupted between the two left the same state.

**Fix.** The response is written last, and every reader needs both objects, so the leftovers of 0.5.0 read as absent
too. A conditional write to S3 is repeated twice after an error. A failed cleanup no longer changes the outcome, and a
write that finds its own content syncs the directory again. [Stored responses](../stored-responses.md#one-commit-point)
has the design.

**Test.** `crates/gateway/src/storage/tests.rs`: `a_response_whose_turn_cannot_be_written_is_not_stored`,
`readers_agree_on_a_response_with_one_missing_or_empty_object` and `a_failed_cleanup_does_not_change_the_outcome`.

**Cost.** One more sequential write for a response without `background`, and one more sequential read for a `GET` of a
completed one. A follow-up reads one more object, concurrently.
