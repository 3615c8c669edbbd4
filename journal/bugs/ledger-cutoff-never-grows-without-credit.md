# The cutoff never grew unless some requests had credit

**Found by** an independent tester (a model), area: ledger. Script: the tester's `ledger-cutoff-never-grows-without-credit.py`.

**Symptom.** A gateway has a round trip of 32 ms to all other nodes, and every deadline is too short for credit. 100 of 100 requests got 503 from an idle
cluster. 0.3.0 fails too.

**Cause.** Only a reply for which a request still waited gave a sample of the round trip, and none waited beyond 30 ms.

**Fix.** Each scheduler has its own estimate, from one plan request at a time, whenever its reply comes. The cutoff follows that of the preferred scheduler too.
Late replies stay out of the common estimate, where one slow scheduler would delay hedges past the cutoff. All 100 requests now complete.

**Test.** `the_cutoff_grows_although_no_request_waits_for_its_plan`, which fails without the fix.

**Cost.** One more pass over the schedulers for each request. While the preferred one is slow, a refusal can take 40 ms in place of 30. The first few dozen
requests on such a network are still refused, until the estimate has risen.
