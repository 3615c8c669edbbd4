# A gateway leaves a scheduler that replies before the cutoff for slower standbys (open)

**Found by** an independent tester (a model), area: deadlines. Script: the tester's `deadline-gateway-prefers-slower-standby.py`.

**Symptom.** The first scheduler has a round trip of 23 ms, and two standbys have 60 ms. Requests arrive at 20 a second for 20 s, with `max_tokens` 2,048
and a 60 s timeout, which is too short for credit. In the tester's two runs, 42 and 45 of the last 200 got 503 `unavailable` from an almost idle
cluster. The counts were 3 without standbys, 7 on bf89039 and 12 on 0.3.0. It is a regression from the fix in `bug-ledger-slow-scheduler-keeps-requests.md`.

**Cause**, from reading the code. `record_overdue_replies` counts every reply after the hedge timeout, even one that precedes the cutoff. `select_link`
then prefers a standby without comparing round trips. Each standby's count decays, so each is asked first for about a tenth of the requests.

**Status.** No fix was tried, for lack of time. A candidate is never to demote the responsive scheduler with the shortest round trip. The earlier fix
stays, because the bug that it fixed refused up to 80% of the requests, and needed only one slow scheduler.

**Test.** `slower_standbys_do_not_replace_a_scheduler_that_replies_before_the_cutoff` is an expected failure. Its control with silent standbys passes.

**Cost.** None.
