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

## An engine that stays slow (fixed)

A tester (a model) suspected that this cost repeats, and it did in the planner: after each 10 s without work, a deadline that only the
nominal speed meets was admitted again. The probe of a slow link had the same mistake. Neither was run on real processes.

**Cause.** The planner did not remember that its last assumption of a recovery had been wrong.

**Fix.** The wait doubles each time that the engine or link is found to be still slow, from 10 s up to 80 s. It returns to 10 s once work
shows a recovery, so a first slowdown is treated as before.

**Cost.** If a device recovers after such a confirmation, and no other request measures it, tight deadlines are refused for up to 80 s instead of 10 s.

**Tests.** `an_engine_that_stays_slow_admits_no_impossible_deadline`, which was an expected failure,
`a_recovery_restores_the_short_lifetime_of_a_slow_estimate` and `probes_of_a_link_that_stays_slow_back_off`. All fail without the fix.

After the wait, the impossible deadline was still admitted. [Probes](../recovery-probes.md) have replaced all of these waits.
