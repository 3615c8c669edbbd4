# A pool that only standby schedulers reached was not refilled

**Found by** an independent tester (a model) of the fleet.

**How it showed.** With `--workers 5`, the only gateway and scheduler-0 were cut off from the decode workers. 19 of 25 admitted requests got 504, and
every new one still got 503 after 60 s. 0.3.0 served again after 13 s.

**Cause.** Since [workers prefer a scheduler that reaches both pools](core-roles-frozen-by-gateway-partition.md), a standby decided on roles. It
counted the decode workers as serving, although every plan request excluded them.

**Fix.** If all requests between two observations, shared plans included, exclude a whole pool, the role manager does not count the excluded workers.
One gateway that reaches the pool prevents that.

**Test.** `a_pool_that_only_standby_schedulers_reach_is_refilled`.

**Cost.** A short fault between all gateways and one pool can now cause switches. A scheduler that gets under one request a second may not notice the fault.

The tester's script is `fleet-partial-partition-blocks-refill.py`.
