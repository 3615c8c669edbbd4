# A failed `decommission` of a paused worker took effect later (L8)

**Found by.** An independent tester (a model), as lead L8.

**Symptom.** The command said that the worker is not connected, and to start it and try again.

**Cause.** The order is already in the paused worker's socket. No further exchange can rule that out, because its last
message can be delayed in the same way.

**Fix.** The error now says that the worker was sent the command and may still execute it. The effect itself is
unchanged.

**Test.** `tests/http_api/deletion_log/`: `a_failed_decommission_of_a_paused_worker_says_that_it_may_still_take_effect`.
Fails on release 0.3.0.

**Cost.** None.
