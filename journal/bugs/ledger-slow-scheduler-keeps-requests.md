# A gateway stayed with a scheduler that replied after the cutoff

**Found by** an independent tester (a model), area: ledger. Script: the tester's `ledger-slow-scheduler-keeps-requests.py`.

**Symptom.** The first of three schedulers has a round trip of 40 ms, or runs for 5 ms in every 100. Requests arrive at 25 a second, with a deadline too
short for credit. After the first 62, up to 80 of 100 got 503 from an almost idle cluster. 0.3.0 fails too.

**Cause.** Any reply, however late, made that scheduler the first choice again. So every request needed a hedge, and the retry budget allows one in five.

**Fix.** The gateway counts each scheduler's late replies beyond a tenth of all plan requests. Above 10, it asks that scheduler after the others. The count falls with
each request, so a tenth of them still try it, and their hedges fit the budget at any request rate. A demotion for a fixed time would fail at low rates, and was not built.
All 100 requests now complete in both cases.

**Test.** `standbys_take_over_from_a_scheduler_that_replies_after_the_cutoff`, which fails without the fix.

**Cost.** During the fault, a tenth of the requests wait for a hedge. After a stall that delays over 10 replies, a standby plans ten more requests for each further one.
