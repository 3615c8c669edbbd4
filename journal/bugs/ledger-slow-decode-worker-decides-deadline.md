# One slow decode worker refused or failed requests that the others could finish

**Found by** an independent tester (a model) that checked its record of requests, with `ledger-slow-decode-worker-decides-deadline.py`. 0.3.0 has it too.

**Trigger.** Three decode workers, one with steps of 28 ms instead of 12 ms. In the tester's runs, 24 and 30 of 30 requests for 200 tokens with `ignore_eos` and a
5 s timeout got `deadline_too_short` from the idle cluster. After a fast worker's crash, 4 and 5 of 9 running answers got 504, 17 s before their deadlines.

**Cause.** The budget used the step time of the first decode candidate. A slow worker gets less work, so it stays first. Placement
also priced a certain miss of the deadline only like a delay of seconds.

**Fix.** If a candidate's engine is too slow for the deadline, the least loaded workers that are fast enough join the candidates, or else the
fastest one. The budget uses the fastest candidate. A worker that misses the deadline costs as much as a missed budget, and a new request
that finds room only there gets `decode_overload`. The script holds with and without `--crash`, and so do both controls, in one run each.

**Tests.** `slow_decode_workers_do_not_decide_a_deadline_that_another_meets` and
`an_idle_slow_worker_gets_no_request_that_only_a_full_one_could_finish`. Both fail without the fix.

**Cost.** A request with `min_tokens` or `ignore_eos`, whose deadline is too tight for a candidate, scans the decode pool up to twice for each
search. That time was not measured.
