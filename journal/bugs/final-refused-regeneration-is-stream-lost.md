# The manual omitted that a refused regeneration gets `stream_lost`

**Found by** an independent tester (a model), area: the final check of the promises. Script: `final-refused-regeneration-is-stream-lost.py`.

**Symptom.** With the only prefill worker draining, a resumption without a lease got 502 `stream_lost`, although repeating it later would work. Release 0.5.0 does the same.

**Cause.** It is deliberate: the search for the lease takes longer than the 50 ms in which a refusal must come.

**Change.** Only docs/streams.md changed. The script, which expects a 429 or 503, still fails, and a client cannot tell this case from a lost answer by its code.
