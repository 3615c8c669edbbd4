# A completed stored response had only a `cancelled` usage record

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-completed-response-billed-as-cancelled.py`.

**Symptom.** `GET` returned the whole answer, and its record had the right token counts but the outcome `cancelled`.

**Causes.** The record of a stream that was closed during its commit was written before the fence had decided that commit. And the recovery writes no record
for a gateway that is killed during a save.

**Fix.** The record of a closed stream waits for the fence, and says `completed` if the commit preceded it.

**Test.** `test_a_stream_that_is_closed_during_its_commit_is_billed_by_its_outcome`.

**Cost.** Such a request counts as open until its fence ends, for up to 10 s.

**Open.** The kill, for which no fix was built. The recovery would have to write the record, but the cleanup has usually removed `ID.pending`, which has the
`answer_id` and the version. The entry does not show whether the lost gateway wrote its own record either, and a later record would replace that one in `kvfleet usage`.
`test_a_response_whose_gateway_is_killed_after_its_commit_is_billed_as_completed` is the expected failure.
[A fence that fails](review-saves-failed-fence-bills-stored-answer.md) is open too.
