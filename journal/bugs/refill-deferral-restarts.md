# A second without requests restarted the deferral of a refill

**Found by** a model that read [the deferral](record-prefill-pause-fails-running-answers.md), as a lead. Script: `refill-deferral-restarts.py`.

**Symptom.** With `--workers 3`, 60 answers of 6,000 tokens run, with 100,000-token prompts and a 190 s timeout. A packet filter cuts the gateway off
from the prefill worker, which the scheduler still hears. The deferral should last one switch time. One run each:

| Build | Time between new requests | 503 for | Running answers that get 504 |
| --- | --- | --- | --- |
| Before | 0.2 s | 25 s | 23 |
| Before | 1.5 s | 122 s | 0 |
| With the fix | 1.5 s | 29 s | 23 |

**Cause.** Only a request shows that gateways cannot reach a pool. In a second without one the pool counted as serving, and the next request started
a new outage. The deferral then lasted as long as the answers, whatever `roles.migrate_after` was.

**Fix.** The time of an outage is kept until the pool serves in a second with a request.

**Test.** `a_second_without_requests_does_not_restart_the_deferral_of_a_refill`, which fails without the fix.

**Cost.** The unbounded deferral saved the running answers. They are now [displaced](refill-displaces-running-answers.md) as at any other request rate.

**Ruled out.**

- A prefill worker that returns, serves and fails again does restart the deferral. Its return is what the deferral waits for, and each outage is bounded.
  `a_prefill_worker_that_serves_again_restarts_the_deferral_of_a_refill` shows it.
- An answer with negative slack defers the refill, within the same bounds. Slack uses the predicted length, so such an answer can still end in time.
  Ignoring it would displace the answers with the nearest deadlines.

Requests that are rarer than one a second had [another bug](core-rare-requests-never-refill-pool.md).
