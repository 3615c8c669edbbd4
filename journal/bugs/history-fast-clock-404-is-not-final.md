# A fast clock gave 404 for a stream that then completed

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-fast-clock-404-is-not-final.py`.

**Symptom.** A gateway whose wall clock was 20 s ahead gave 404 for a running stream without `background`, and later 200.

**Cause.** A miss was final once the deadline had passed on the reader's clock.

**Fix.** Before it reports such a miss, a reader or follow-up asks the workers for the lease. That covers the ids of 0.5.0 too, which have no
deadline. A fence instead would let a fast clock fail a healthy response. The script and its control exit 0.

**Test.** `test_a_running_stream_is_not_missed_after_the_deadline_in_its_id`.

**Cost.** A miss takes more reads of the store and, without a tombstone, a search for the lease. It is still wrong while no reachable worker has that
lease, as during a move of the answer.
