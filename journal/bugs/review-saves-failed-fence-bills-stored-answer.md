# A stored stream is billed as `cancelled` or `failed` if its fence fails

**Open.** No fix was built, for lack of time.

**Found by** an independent tester (a model), area: review of the fixes for interrupted saves. Script: `review-saves-failed-fence-bills-stored-answer.py`.

**Symptom.** The bucket applied the commits of eight streams, and then stalled or rejected writes for 12 s. `GET` returned all eight answers. Their usage records had the right
token counts, but said `cancelled` if the client had closed the stream, and `failed` with `store_failed` if it had not. With a working store, 276 of 276 records were right.

**Cause.** `Drop for CommitGuard` treats an error of the fence as "not committed". The recovery of the entry repeats the fence, and discards its result.
For a stream that has ended with an error, `Drop for AnswerStream` sets no `on_fence` at all.

**Proposed fix.** `kvfleet usage` prefers a completed record, so a later one is enough. Set `on_fence` for an ended stream too, and repeat the fence until it has a result.
An exit during the outage would remain, like [the kill](history-completed-response-billed-as-cancelled.md).

**Test.** `test_a_stored_stream_whose_fence_fails_is_billed_as_completed` is the expected failure, for the closed stream. Its bucket rejects every write from the commit until the record exists.
