# A pool that was lost during a role switch was refilled late

**Found by** an independent tester (a model) of the core.

**How it showed.** Three elastic workers had `hardware.role_switch_time=20s`. One decode worker was killed while the other switched to prefill.
Admitted streams failed after 10 s, and the outage took 40 s.

**Cause.** The donor pool kept its one serving worker although another was about to join it, and without a donor the gateways got no `PoolRefilling`.

**Fix.** For an empty pool, a worker whose engine is switching counts as a member of its next pool. If only that worker can be the donor,
the gateways are told to wait for it. The outage now takes 21.7 s, and the streams complete.

**Tests.** `a_pool_that_is_lost_during_a_switch_is_refilled_while_requests_wait`.

**Cost.** If the lost worker returns at once, the other pool is empty until the earlier switch ends.

The tester's script is `core-pool-loss-during-switch-fails-requests.py`.
