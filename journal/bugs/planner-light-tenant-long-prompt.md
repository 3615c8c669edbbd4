# A light tenant's long prompts are refused in a decode overload

Found by an independent tester (a model), area: planner. Script: `planner-light-tenant-long-prompt.py`.

**Symptom.** On 2+3 workers, one tenant sends 15 requests/s with 60,000 cached tokens and about 1,500 output tokens.
Another sends one cached prompt of 300,000 tokens every 10 s. In the tester's runs, the latter got 429 `decode_overload`
at 20 and 30 s, and was served afterwards.

**Cause.** The memory reserve applied only once the heavy tenant's averaged demand exceeded the capacity. One long cold prompt
stretches the averaging window to over a minute, and the memory fills in 13 s. Also, the reserve's limit of 10% held only
four such prompts on three workers.

**Fix.** Once the excess demand shows an overload, shares are computed from the proportions of the averages. The reserve may hold
eight of the longest protected prompts, up to 20% of the memory. The script has no refusal now.

**Cost.** On a small pool, the heavy tenant can lose up to 10% more of the memory.

**Tests.** `a_light_tenant_is_served_before_the_averaged_demand_shows_the_overload` for the first cause, and
`a_light_tenant_with_long_prompts_is_served_in_decode_overload`, which was an expected failure, for the second.
