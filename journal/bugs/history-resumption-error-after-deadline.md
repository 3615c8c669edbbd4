# A resumption got its outcome after the deadline

**Found by.** An independent tester (a model), with the history checker: seeds 9201, 9204 and 9523 with `--s3`, and 9300
with choices.

**Symptom.** While the store was paused, a resumed background stream got its end up to 679 ms late, or none before its
client left. While the workers were paused, a completion got its error 70 ms late.

**Cause.** A gateway knew a background response's deadline only from the store, and repeated the confirmation of its claim
without telling the reader. The search for a completion's lease had only its own timeout.

**Fix.** 31 random bits of the id now have the deadline in milliseconds, which bounds the wait for the status line. A
reader is told at the deadline if the claim still waits, and the search for a lease ends there too.

**Test.** `tests/python/test_store_faults.py`: `test_a_resumption_does_not_wait_for_the_store_beyond_the_deadline` and
`test_a_resumption_does_not_wait_for_workers_beyond_the_deadline`; `an_id_has_its_deadline_to_the_millisecond`.

**Cost.** A gateway with a fast wall clock gives a waiting reader that error early. An id of 0.5.0 has no deadline, and
its resumption waits as before.
