# An idle cluster shed requests after a spike

Found by an independent tester (a model) of the scheduler. Script: `other-promises/scheduler-idle-refusal-after-spike.py`.

**Symptom.** For at least 20 s after a spike of decode demand, most single requests got 429 `over_fair_share`.

**Cause.** The pressure of the decode memory was positive in an empty pool, and the recorded demand took minutes to
decay.

**Fix.** The pressure is 0 while over half of the memory is available. An exception for a wholly idle fleet would have
ended with the first short request.

**Test.** `healed_and_idle_fleet_admits_every_valid_request_after_any_history` runs the planner through 200 seeded
histories of overload, cancellations, slow links and suspensions. Without the fix it fails.

**Cost.** Shedding does not order the requests that fill the first half of the memory.
