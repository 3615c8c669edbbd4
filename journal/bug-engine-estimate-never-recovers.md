# The estimate of an engine that was slow never recovers (open)

Found by the model that fixed the link estimate, while it looked for the same mistake.

**Symptom.** In the planner, the only prefill worker runs at a tenth of its speed for a minute and is then idle for an
hour. A prompt of 300,000 tokens with a 10 s deadline still gets `deadline_too_short`. It was not run on real processes.

**Cause.** Only work measures an engine. Shorter requests correct the estimate. A probe by the scheduler would not be
enough, because the worker aborts a prompt by its own estimate.

**Test.** `old_estimate_of_a_slow_engine_refuses_no_request` is expected to fail.
