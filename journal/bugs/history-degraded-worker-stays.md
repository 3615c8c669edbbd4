# A degraded worker did not return on a healthy network

**Found by** an independent tester (a model) of client histories, with `other-promises/history-degraded-worker-stays.py`.

**How it showed.** After a 4 s partition, a worker stayed degraded for 8 to 62 s.

**Cause.** The driver dropped the end of a probe when a new stream reused its slot. A second cause, from lead L20: a probe's partner was
drawn 16 times from all indices ever used, so a fleet that had shrunk sent too few probes for a recovery.

**Fix.** [Streams are kept by their whole id](outbound-stream-loses-queued-replies.md), after which five of five workers returned in 3.9 to 4.5 s.
When the draws miss, all workers are examined.

K15's worker, which stayed degraded after failed fetches, fits the first cause, but that run left no log, so this is not proven.

K15's 2.7 s stall has no seed, and did not recur in 450 pauses of decode workers and 450 of prefill workers (8+12, load 0.8, short runs). The longest
stalls were 1.24 s after a decode pause and 2.1 s after a prefill pause, where requests have no token yet. It was last seen before
[the fix for inherited priorities](../resume-latency.md), which can explain it. The 120 recomputed blocks were not traced.

**Tests.** `replies_that_wait_for_the_link_outlast_their_streams`, `a_degraded_worker_returns_in_a_fleet_that_has_shrunk`.

**Cost.** None known.
