# One tenant's very long prompts made a small tenant lose a third of its requests

**Found by** an independent tester (a model), area: the limits of the core. Script: `scale-long-prompt-refuses-other-tenant.py`.

**Symptom.** On 2+3 workers, one tenant sent prompts of 1,000,000 tokens and many of 10,000. Another, with 6% of the prefill
capacity, got `prefill_overload` for 32 to 37% of its requests. 0.5.0 does the same.

**Cause.** A prompt with an extended budget books every prefill worker for longer than the target, so only overtaking admits
anything. It was admitted with almost no spare time, and its own tenant's requests used the rest. Shedding never began, because
eight such prompts count as a burst.

**Fix.** While a request has an extended budget, or the shortest queue exceeds the target, it leaves a fifth of the target to any
tenant with under a fifth of its demand. That is the reserve that urgent priorities already had. The first attempt changed little,
because such a prompt also stretches the interval at which demand rates are refreshed, so the check refreshes them. The script
then had 1 refusal in 248.

**Test.** `a_tenant_with_very_long_prompts_leaves_room_for_a_small_one`, in which 187 of 300 were refused before.

**Cost.** Beside a small tenant, a prompt with an extended budget needs a queue that is 0.4 s shorter. Fleets with one tenant are
unaffected.
