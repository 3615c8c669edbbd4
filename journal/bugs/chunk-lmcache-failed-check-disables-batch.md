# One failed store check kept the rest of a batch out of LMCache

**Found by** an independent tester (a model) of the connectors' latest fixes. Script: the tester's `chunk-lmcache-failed-check-disables-batch.py`.

**Symptom.** 60 salted prompts were queued, and a scheduler was paused for 2 s. None of the 51 that ended over 2 s later was stored. Answers were right.

**Cause.** A regression of [the store check](lmcache-request-outlives-record.md). After a failure it resumed only when a new request got a scope, and a batch has none.

**Fix.** Checks also resume after 2 s, a delay that doubles with each further failure up to 32 s. In the script, all 35 late prompts are then stored.

**Test.** `test_store_checks_resume_without_a_new_request` in `tests/engines/test_dropped_records.py`.

**Cost.** While the pool is stalled and such requests store, each retry delays one step by up to 1 s.
