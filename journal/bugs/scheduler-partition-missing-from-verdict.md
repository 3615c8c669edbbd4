# A partition among the schedulers left the verdict at `idle`

**Found by.** An independent tester (a model), testing the operator's tools. It was a lead without a script.

**Symptom.** Drop the packets between one of three schedulers and the other two for 50 s. Deletions got a 202 that named that
scheduler, and `status` reported no problem.

**Cause.** The verdict took absent schedulers only from the gateways' reports, and the gateways reached all three.

**Fix.** It also names each member of the log that is not connected to the answering scheduler, unless that one is already listed as lost.

**Test.** `a_disconnected_member_is_one_problem_whether_or_not_gateways_reach_it`.

**Cost.** None.
