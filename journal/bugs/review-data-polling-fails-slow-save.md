# A read made a streamed response fail on a slow store

**Found by.** An independent tester (a model) of stored data, with the script of this name.

**Symptom.** With 600 ms for each fsync and a client that polled `GET`, a complete answer ended with `response.failed`.

**Cause.** A regression from [the fenced commit](review-store-failed-response-appears-later.md): a reader fenced a
commit after 1 s, although its writer has 10 s.

**Fix.** A reader fences only after it has seen the turn for the writer's whole timeout, on its monotonic clock. A
follow-up never fences, and gets a retryable error after 1 s.

**Test.** `test_a_read_waits_for_a_late_commit` in `tests/python/test_store_faults.py`, and
`a_reader_does_not_fence_a_commit_within_the_timeout_of_its_writer`.

**Cost.** After a gateway is lost between its two writes, the first `GET` takes 10 s. Follow-ups get a 502 until then.
