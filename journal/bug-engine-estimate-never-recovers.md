# The estimate of an engine that was slow never recovers

Found by the model that fixed the link estimate, while it looked for the same mistake.

**Symptom.** In the planner, the only prefill worker runs at a tenth of its speed for a minute and is then idle for an
hour. A prompt of 300,000 tokens with a 10 s deadline still gets `deadline_too_short`. It was not run on real processes.

**Cause.** Only work measures an engine. Shorter requests correct the estimate. A probe by the scheduler would not be
enough, because the worker aborts a prompt by its own estimate.

**Fix.** Before it refuses with `deadline_too_short`, the planner resets the estimates of engines that were over twice as slow
as their profile and have had no work for five first-token targets, and plans again. A worker resets its own after four.
Both cover decode engines too.

**Cost.** If the engine is still slow, the requests that are admitted before its next report may fail.

**Tests.** `old_estimate_of_a_slow_engine_refuses_no_request`, which was an expected failure, and the worker's
`the_estimate_of_a_slow_engine_expires_only_without_work`.

**Open: an engine that stays slow.** A tester (a model) suspected that this cost repeats, and it does in the planner: after each
10 s without work, a deadline that only the nominal speed meets is admitted again. `an_engine_that_stays_slow_admits_no_impossible_deadline`
is expected to fail. It was not run on real processes. An idle engine sends the same reports whether or not it has recovered, so
a fix needs synthetic work that measures it. A backoff was not built: it would refuse valid requests after a recovery, to
fail sooner a request that fails either way.
