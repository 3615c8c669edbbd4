# Admitted requests fail if the schedulers' round trip exceeds 100 ms (open)

**Found by** an independent tester (a model), area: deadlines. Script: the tester's `deadline-distant-scheduler-fails-every-request.py`.

**Symptom.** Every scheduler is 60 ms from all other nodes, each way. Requests with default timeouts arrive at 4 a second for 10 s. In the tester's
three runs, with one scheduler or three, all 40 were admitted on credit and got 502 `retries_exhausted`. With a round trip of 80 ms, all completed.
0.3.0 fails too.

**Cause**, from reading the code. `handle_planning_timeout` abandons an admitted request's plan request after 100 ms. That timeout follows the gateway's
round-trip estimate, which samples only replies that a request still waits for, so it never grows. Each late reply also clears
`reply_overdue_since`, so the gateway keeps accepting credit.

**Status.** No fix was tried, for lack of time. A candidate is to double this timeout with `backoff_count`, as `reserve_workers` does for
reservations. That would move the limit to about 400 ms, and needs a comparison on fault seeds.

**Test.** `credited_requests_start_with_a_scheduler_round_trip_of_120_milliseconds` is an expected failure. Its control at 80 ms passes.

**Cost.** None.
