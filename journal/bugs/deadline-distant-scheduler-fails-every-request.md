# Admitted requests fail if the schedulers' round trip exceeds 100 ms

**Found by** an independent tester (a model), area: deadlines. Script: the tester's `deadline-distant-scheduler-fails-every-request.py`.

**Symptom.** Every scheduler is 60 ms from all other nodes, each way. Requests with default timeouts arrive at 4 a second for 10 s. In the tester's
three runs, with one scheduler or three, all 40 were admitted on credit and got 502 `retries_exhausted`. With a round trip of 80 ms, all completed.
0.3.0 fails too.

**Cause**, from reading the code. `handle_planning_timeout` abandons an admitted request's plan request after 100 ms. That timeout follows the gateway's
round-trip estimate, which samples only replies that a request still waits for, so it never grows. Each late reply also clears
`reply_overdue_since`, so the gateway keeps accepting credit.

**Fix.** If a scheduler's mean round trip, which includes late replies, exceeds 11 ms, the wait for a plan doubles with the first two backoffs, as the wait for reservations does. The first reply that arrives in time then raises the estimate.
With `deadline-scheduler-round-trips.py`, which delays only the gateway's connections to the schedulers, 40 of 40 requests completed at 120 ms, with one scheduler or three.
Before, 35 and 40 failed. At 300 ms, all 40 completed, where all had failed.

**What failed.** Doubling for every scheduler also delayed retries after an outage of nearby ones. In fault seed 6107516, 34 requests completed after healing instead of 37.

**Still open.** Beyond 400 ms, admitted requests fail as before. In the unit harness, some also fail from 250 ms if both standbys send heartbeats but never reply,
because retries spend their time on those. More doublings were not built: they would delay each retry after an outage, and a scheduler drops an unclaimed booking after 500 ms.

**Tests.** `credited_requests_start_with_a_scheduler_round_trip_of_120_milliseconds` and `..._under_400_milliseconds` fail without the fix.
`credited_requests_do_not_fail_with_a_scheduler_round_trip_of_450_milliseconds` and `credited_requests_do_not_fail_with_a_distant_scheduler_and_silent_standbys` are expected failures.
The latter is a module with a test for each failing case. At 6 intervals and round trips from 50 to 240 ms, a request fails at 210 and 230 ms, so the README says 200 ms.
At first it had a round trip of 300 ms: with six intervals from 5 ms to 1 s, a request failed at one interval each for 300 and 350 ms, and at none for 200, 250, 260 or 390 ms.

**Cost.** With a distant scheduler and after two backoffs, a request whose plan request is lost waits 400 ms instead of 100 ms for its next attempt. Fault seeds 730000..730600 all pass, before and after
this fix and [the next](deadline-gateway-prefers-slower-standby.md), with 230,570 and 230,768 verified answers.
