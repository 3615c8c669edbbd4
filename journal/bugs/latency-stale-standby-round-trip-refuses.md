# Outdated round trips of the standbys keep a gateway on a first scheduler with jitter (open)

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-stale-standby-round-trip-refuses.py`.

**Symptom.** All schedulers are 150 ms away for 4 s, and near again for 6 s. Then the first one's round trip varies between 0 and 50 ms.
At 30 requests/s without credit, 14 to 47 were refused in 4 of 7 runs. The refusals ended within 20 s.

**Cause.** A regression from [the comparison of round trips](deadline-gateway-prefers-slower-standby.md). A standby is sampled only when it is asked, so its mean stays high, and `select_link` omits it.

**Status.** No fix was tried. The comparison stays, because the refusals that it removed never ended. A mean that expires would send requests to slow standbys again.

**Test.** `standbys_that_were_distant_take_over_from_a_scheduler_with_jitter` is an expected failure: 81 of 100 requests start. Its control without the earlier delay passes.
