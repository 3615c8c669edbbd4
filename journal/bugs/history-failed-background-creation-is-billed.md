# A background request that got 502 was completed, stored and billed

**Found by** an independent tester (a model), area: the history of requests. Script: `history-failed-background-creation-is-billed.py`.

**Symptom.** A gateway paused for 12 s during the first writes of background responses. Their clients got `store_failed` and no id, but
some of those responses were stored for 30 days and billed as completed.

**Cause.** The attempt starts before the first save. After a timeout of that save the record could exist, and the worker offered the
finished answer, so a gateway adopted it.

**Fix.** After a failed first save, the gateway revokes the lease and fences the commit. If an outcome has preceded the fence, the client gets
the id instead of the error. The recovery of an entry whose id no client has now deletes the response, and not only its record. The script exits 0 in 3
of 3 runs, and so does its control.

**Test.** `test_a_background_response_whose_creation_fails_is_fenced`. Only the script covers the return of the id.

**Cost.** The 502 can take 1 s longer, within the deadline.

**Limit.** If another gateway has completed the response and the store does not answer the fence within 1 s either, the text is deleted later, but the bill stays.
