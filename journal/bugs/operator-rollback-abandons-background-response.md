# The last upgraded gateway abandoned its waiting responses in a rollback

**Found by** an independent tester (a model) of operator tools, on 0.6.0 before its release. Script: the tester's `operator-rollback-abandons-background-response.py`.

**Symptom.** It exited 2 s after SIGTERM, and no gateway of 0.5.0 continued its flex responses. A deletion there left `ID.prompt`.

**Cause.** A drain left waiting responses under `owners/` without knowing that another gateway reads that prefix.

**Fix.** While the cluster has other gateways, a draining one writes a marker there, and leaves its responses only once another has removed it. The
script and its control exit 0.

**Test.** `test_a_draining_gateway_keeps_a_waiting_response_that_no_other_would_recover`.

**Cost.** Such a drain takes about 3 s longer. A cluster's only gateway still leaves its responses to its next start, so that must not be of 0.5.0.
