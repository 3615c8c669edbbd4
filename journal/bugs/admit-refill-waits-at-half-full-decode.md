# A lost prefill pool was not refilled while decode memory was 55% full

**Found by** an independent tester (a model) of admission, with `finds/admit-refill-waits-at-half-full-decode.py`. 0.3.0 does not have it.

**How it showed.** On `up --workers 3`, 44 answers of 100,000 + 6,000 tokens ran, and the prefill worker got SIGKILL.
Every request got 503 for 124 s, and four admitted requests with a 40 s timeout got 504.

**Cause.** [An earlier fix](refill-displaces-running-answers.md) made the refill wait until the donor's answers fit on the others.
With N decode workers, that blocks above (N-1)/N of the memory. It also tested only the least loaded donor.

**Fix.** The wait is undone. The refill takes the least loaded donor whose answers fit, or else the least loaded one, and that switch
is not cancelled for lack of memory. Further donors still need room. The 503s now last 12 to 13 s, and the four requests complete.

**Rejected, not built.** Waiting only if a displaced answer would miss its deadline: one request's timeout could then stop the fleet for minutes.

**Tests.** `an_empty_prefill_pool_gets_one_worker_although_its_sequences_do_not_fit_elsewhere`, `a_refill_is_not_cancelled_for_lack_of_decode_memory`
and `a_refill_prefers_a_donor_whose_sequences_fit_elsewhere`. Each fails without the fix. They replace the test that asserted the wait.

**Cost.** The earlier bug is open again. Seven of the 44 answers pause until the others end. With default deadlines they pause for
about 140 s and complete. With deadlines of 200 s they get 504. One run each.
