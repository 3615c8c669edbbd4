# The handshake rate limit kept a busy host's pool clients out

Found by an independent tester (a model), area: limits. Script: `limits-handshake-limit-never-recovers.py`. No release had it.

**Symptom.** 8 pool clients with 16 threads each and `timeout=0.25` send 1,250 gets a second from an address without a node. After the only
scheduler is paused for 4 s, none of about 13,000 gets in 20 s hits.

**Cause.** Abandoned attempts in the accept queue used up the burst. Each further handshake then waited 1 s, so its client timed out and
dialed again, which kept the queue full.

**Fix.** An attempt that was reset before `accept` is not counted. Beyond the burst, one handshake waits, for at most 4 ms, and the others
are closed at once, so the rate goes to dialers that still wait. Both changes are in the listener, and so serve 0.3.0's clients.
Not chosen: removing closed connections from a long FIFO queue, whose head would always be the dialer closest to its timeout.

| Clients of 0.3.0, timeout, pause (one run each) | Misses in the first 5 s | In the next 5 s |
| --- | --- | --- |
| 8, 0.25 s, 4 s | 4 of 6,337 | 0 |
| 4, 0.1 s, 4 s | 4 of 3,168 | 0 |
| 16, 0.5 s, 10 s | 69 of 12,410 | 0 |
| 64, 1 s, 4 s | 10 of 9,687 | 0 |

**Cost.** One `getsockopt` for each connection. Of simultaneous handshakes from one address, 1,025 succeed instead of 1,274.

**Tests.** `attempts_that_were_reset_in_the_accept_queue_use_none_of_the_burst` and `dialers_with_a_short_timeout_get_the_whole_rate_during_a_flood`.
