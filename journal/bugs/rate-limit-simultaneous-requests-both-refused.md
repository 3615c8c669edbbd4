# Two simultaneous requests were each refused for the other

**Found by** the simulator, with fault seeds such as 32006767 and 32009985.

**Symptom.** A request got `rate_limit_exceeded` although one more fitted.

**Cause.** By reading, there were two ways. A charge and its query are separate messages, so both receipts could include both charges. And either of
two schedulers could refuse, although they order charges differently.

**Fix.** A receipt has the totals from just after its gateway's updates were merged. The receipt of the plan's scheduler counts only if that of the
first scheduler is missing at the cutoff.

**Test.** `a_receipt_lacks_the_charges_that_arrived_after_its_own`, `a_receipt_of_the_plan_scheduler_refuses_only_in_the_absence_of_the_first`, and
`no_request_is_refused_below_its_rate_limit`, which was an expected failure and now has both seeds too.

**Cost.** None.
