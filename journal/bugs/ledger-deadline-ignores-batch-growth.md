# A deadline was checked only against the batch at the request's first step

**Found by** an independent tester (a model) that checked its record of requests, with `ledger-deadline-ignores-batch-growth.py`. 0.3.0 has it too.

**Trigger.** One decode worker has ten readers of 300,000 tokens booked, still in prefill. Ten requests for 500 tokens with `ignore_eos` and a
9 s timeout follow. All were admitted, and got 504 after about 400 tokens. With 20 µs a step for each context token, even one request on an
idle cluster was admitted with 18 s for 22 s of steps.

**Cause.** The check multiplied the first step's time by the answer's length. That omits booked sequences that start later, and the growth of
every context.

**Fix.** If a full batch would miss the deadline, the check uses the forecast's mean step over the certain tokens, where that is longer. The check for an
idle worker counts the growth of the request's own context. The script holds with and without `--slow-engine`, and so do both controls,
in one run each.

**Tests.** `a_deadline_is_checked_against_booked_sequences_that_start_later` and `a_deadline_is_checked_against_the_growth_of_its_own_context`.
Both fail without the fix.

**Cost.** Such a request integrates the forecast's 64 points for each candidate. That time was not measured.
