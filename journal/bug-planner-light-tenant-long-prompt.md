# A light tenant's long prompts are refused in a decode overload (open)

Found by an independent tester (a model), area: planner. Script: `planner-light-tenant-long-prompt.py`.

**Symptom.** On 2+3 workers, one tenant sends 15 requests/s with 60,000 cached tokens and about 1,500 output tokens.
Another sends one cached prompt of 300,000 tokens every 10 s. In the tester's runs, the latter got 429 `decode_overload`
at 20 and 30 s, and was served afterwards.

**Cause.** By reading, and not confirmed: `check_memory_reserve` applies only once the heavy tenant's averaged demand
exceeds the capacity, and the memory fills before that.

**Test.** `a_light_tenant_with_long_prompts_is_served_in_decode_overload` is expected to fail. No fix was tried.
It runs only the planner, with random arrivals. That refuses 1 of 68 long prompts at one every 2 s, and none at one every
5 or 10 s, so it shows the bug more weakly than the script does.
