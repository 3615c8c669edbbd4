# A drain waited for the deadlines of background responses without workers

**Found by.** An independent tester (a model), as a lead.

**Symptom.** A gateway had not exited 60 s after SIGTERM.

**Cause.** It waited for every background response, and those wait for workers or flex capacity until their deadlines.

**Fix.** It leaves those without a reader to the other gateways, which restart them from the store.

**Test.** `test_a_draining_gateway_leaves_a_response_without_workers_to_another`.

**Cost.** A cluster's only gateway continues them only when it is back.
