# A late refusal gave 504 to a prompt that could not meet its deadline

**Found by** the developers (models), in about 3% of the runs of `an_uncached_gzip_prompt_with_an_infeasible_deadline_is_refused` on starved cores.

**Symptom.** A prompt with 6 s of prefill and a deadline of 4 s was admitted on credit, and failed with 504.

**Cause.** Credit compared the deadline with `first_token_target`, not with the prompt's prefill time.

**Fix.** A grant names the mean rate of a prefill worker. A deadline that does not cover the uncached prompt at that rate gets no credit.

**Test.** `credit_needs_a_deadline_that_allows_for_the_prefill_of_the_whole_prompt`. The process test has its default target again. It still repeats a
request that got `unavailable`, which is the refusal of a request with neither a plan nor credit.

**Cost.** One optional field in a grant. A long cached prompt with such a deadline gets 503 during a stall of its scheduler, as other tight deadlines do.
