# With distant workers, every request was admitted and failed

**Found by** an independent tester (a model), area: ledger. Script: the tester's `ledger-distant-workers-fail-every-request.py`.

**Symptom.** The decode workers have a round trip of 110 ms to all other nodes. Up to 40 of 40 requests got 502 after 10 s. 0.3.0 fails too.

**Cause.** An admitted request gave up its reservations after 100 ms. That timeout follows the round trip, but only a reply within it gave a sample.

**Fix.** The timeout doubles with each of a request's first two backoffs, as TCP's does. The replies then raise the estimate. All 40 requests now complete.

**Test.** `admitted_requests_start_on_distant_workers`, which fails without the fix. With a round trip of 300 ms in that test, no request fails, but 17 of 100
are refused.

**Cost.** A request that has had a backoff waits longer for a silent worker, at most until `requests.worker_timeout`.
