# Outdated round trips of the standbys keep a gateway on a first scheduler with jitter

**Found by** an independent tester (a model), area: the latest fixes. Script: `latency-stale-standby-round-trip-refuses.py`.

**Symptom.** All schedulers are 150 ms away for 4 s, and near again for 6 s. Then the first one's round trip varies between 0 and 50 ms.
At 30 requests/s without credit, 14 to 47 were refused in 4 of 7 runs. The refusals ended within 20 s.

**Cause.** A regression from [the comparison of round trips](deadline-gateway-prefers-slower-standby.md). A standby is sampled only when it is asked, so its mean stays high, and `select_link` omits it.

A trace showed a second cause, which lasted longer: all three schedulers had 30 to 45 late replies on record, and each request forgives only a tenth of one.

**Tried.** Replacing an old mean by its next shorter sample did not pass the test, and nor did the fix below without clearing the record.

**Fix.** Three consecutive samples below half of a mean that exceeds the cutoff replace that mean, and clear the record of late replies. A mean that simply expired would send requests to slow standbys again.

**Test.** `standbys_that_were_distant_take_over_from_a_scheduler_with_jitter`, in which 81 of 100 requests started before. The script was not run again.
