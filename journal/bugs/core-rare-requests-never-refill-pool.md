# With rare requests, a pool that no gateway reached was never refilled

**Found by** an independent tester (a model), area: the core. Script: `core-rare-requests-never-refill-pool.py`.

**Symptom.** The gateway was cut off from both prefill workers of five elastic ones. With a request every 2.5 s, all got 503 for 60 s.

**Cause.** Only a request shows that gateways cannot reach a pool, and an outage needed two consecutive observations, one second apart.

**Fix.** Two observations with requests also confirm it, whatever idle time lies between them. The script's first success now comes after 5.0 s.
One request does not suffice, because a gateway also excludes a worker for a moment while it connects.

**Test.** `two_requests_confirm_an_unreachable_pool_whatever_the_time_between_them`. `a_second_without_requests_does_not_restart_the_deferral_of_a_refill`
now expects second 16 instead of 17, since the idle second before it no longer delays the confirmation.

**Cost.** Two brief cuts that meet two successive requests cause a switch. The first two requests of an outage still get 503.
