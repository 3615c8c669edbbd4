# A link estimate never recovered

Found by an independent tester (a model) of the scheduler. Script: `crashes-and-hangs/scheduler-link-estimate-never-recovers.py`.

**Symptom.** After 15 s at 1.8% of its rate, the link healed, and the idle cluster refused every long request with
`deadline_too_short`.

**Cause.** There were two. The planner refused on the old estimate, so no transfer measured the link. And a handoff on
the healed link is limited by compute, so it gave the worker no sample.

**Fix.** `LinkProbe` admits one request in five first-token targets, if only an estimate of that age, under half of the
nominal rate, would refuse it. A worker whose link delivers twice its estimate for 0.5 s starts again from the
configured rate.

**What failed.** With the probe alone the script passed, because it stops at the first answer. A copy that kept sending
showed the estimate unchanged after 36 s, and 53 of 57 requests refused. With both changes, 8 were refused before the
probe and none of the 14 from it on.

**Tests.** `old_estimate_of_a_slow_link_admits_one_request_in_each_interval` and
`throughput_without_a_backlog_discards_a_far_lower_estimate`.

**Cost.** Refusals go on for up to 10 s after the last measurement. While a link stays slow, at most one request in 10 s
is admitted and may miss its deadline. Test transfers between workers would avoid that, and were not tried.
