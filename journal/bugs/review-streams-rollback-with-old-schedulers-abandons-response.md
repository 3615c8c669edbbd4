# A rollback that began with the schedulers still abandoned waiting responses

**Found by** an independent tester (a model) who reviewed the fixes of streams, on 0.6.0 before its release. Script: the tester's `review-streams-rollback-with-old-schedulers-abandons-response.py`.

**Symptom.** A flex background response stayed `in_progress`, and a deletion left its `ID.prompt`.

**Cause.** A scheduler of 0.5.0 does not count the gateways. The [first fix](operator-rollback-abandons-background-response.md) took that for a cluster with one gateway,
which needs no successor.

**Fix.** A gateway whose schedulers report no count assumes that another gateway exists, as its rate limits already did.

**Test.** `a_gateway_assumes_another_if_its_schedulers_report_no_count`.

**Cost.** If all schedulers are of 0.5.0, the drain of a cluster's only gateway waits for its waiting responses too. A gateway without any scheduler
still leaves them, so that stopping a whole cluster does not wait.
