# A gateway leaves a scheduler that replies before the cutoff for slower standbys

**Found by** an independent tester (a model), area: deadlines. Script: the tester's `deadline-gateway-prefers-slower-standby.py`.

**Symptom.** The first scheduler has a round trip of 23 ms, and two standbys have 60 ms. Requests arrive at 20 a second for 20 s, with `max_tokens` 2,048
and a 60 s timeout, which is too short for credit. In the tester's two runs, 42 and 45 of the last 200 got 503 `unavailable` from an almost idle
cluster. The counts were 3 without standbys, 7 on bf89039 and 12 on 0.3.0. It is a regression from the fix in `ledger-slow-scheduler-keeps-requests.md`.

**Cause**, from reading the code. `record_overdue_replies` counts every reply after the hedge timeout, even one that precedes the cutoff. `select_link`
then prefers a standby without comparing round trips. Each standby's count decays, so each is asked first for about a tenth of the requests.
A second cause is older. From the hedge timeout until its reply, the first scheduler counted as silent, so requests that arrived in those milliseconds went to a standby.

**Fix.** A scheduler that is often late gives way only to one whose mean round trip is no longer, or fits the 30 ms cutoff. If its own mean exceeds 40 ms, the next
scheduler by rank sets that bound. A reply is not overdue before its scheduler's mean round trip plus 6 ms, or 40 ms if that is less.

With `deadline-scheduler-round-trips.py` on a loaded machine, one run each, the 503s in the last half of a run were:

| Round trips in ms | Arrivals | Before | After |
| --- | --- | --- | --- |
| 23, 60, 60 | 20/s, even or Poisson | 40 of 200 | 0 |
| 28, 60, 60 | 50/s, Poisson | 108 of 500 | 8 |
| 40, 0, 0 (the earlier bug) | 25/s, even | 0 of 100 | 0 |

**What failed.** The comparison of round trips alone left the second cause: in the unit harness, 40 to 50 of 100 requests were refused when they arrived every 13, 25 or 26 ms.

**Tests.** `slower_standbys_do_not_replace_a_scheduler_that_replies_before_the_cutoff`, `requests_that_arrive_while_a_reply_is_in_transit_do_not_go_to_slower_standbys`
and `the_only_scheduler_that_replies_before_the_cutoff_gets_most_requests` fail without the fix. `a_faster_standby_takes_over_although_a_slower_one_has_a_better_rank` guards the earlier fix.

**Cost.** A gateway learns a standby's round trip only by asking it, so it still refuses some requests once for each connection: 13 and 50 in the first halves of those runs.
If the first scheduler is beyond the cutoff and the best standby is 20 ms away, the tenth of the requests that try the first were refused too, because their hedges were too late.
Such a probe is now hedged at once, which `distant_standbys_take_all_requests_from_a_scheduler_that_replies_after_the_cutoff` shows.
A scheduler that is over 5 ms away is marked overdue up to 29 ms later. The fault seeds are in [the previous entry](deadline-distant-scheduler-fails-every-request.md).
