# A worker's own SSD writes made it reject a long prompt

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-ssd-writes-refuse-idle.py`.

**Symptom.** With 10 GB of DRAM, an idle cluster refused 6 of 12 prompts of 99% of `max_model_len`.

**Cause.** The demotion of the previous prompt pinned up to 1/16 of the DRAM, so the reservation failed.

**Fix.** A worker with no other request accepts the prompt, pauses demotion, and starts the prompt once the outstanding
writes have ended (`blocks/deferred_reservation.rs`). Lowering `max_model_len` instead would have made valid requests
invalid.

**Test.** `prompt_that_fills_the_dram_waits_for_the_ssd_writes_of_the_previous_one`.

**Cost.** The first token is later than predicted by the time of two writes, at most 2 s. Meanwhile the worker rejects
other requests that need DRAM.
