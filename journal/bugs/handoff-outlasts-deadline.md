# On slow links, a request was admitted although its handoff outlasted its deadline

**Found by** the simulator, after `handoff-timeout-on-slow-links.md`: 2+3 workers, load 0.05, 300 s, links of 30 MB/s.

**Causes and fixes.** Decision traces showed four.

1. The deadline had to cover only an answer's certain tokens, so a first token after 103 of 112 s was accepted. The time by which
   transfers delay the first token beyond its compute and the target is now reserved for the answer too, up to the time of a long answer.
   Where transfers are fast, that is nothing, so short timeouts work as before.
2. A link probe checked only the slower link for a queue, and assumed none at the other end. It now checks both.
3. A probe assumed the full nominal rate, while estimates here are often half of it. It must now fit at half of that rate.
4. The load view dropped booked link time that exceeded a report's backlog by 8 s. A report omits the blocks that the source has not computed
   yet, so a second handoff was booked for the same time. Transfers of live bookings now stay.

| Build | Seeds | Failed | Completed |
| --- | --- | --- | --- |
| Before | 1 to 200 | 75 | 6,701 |
| Without 4 | 1 to 200 | 5 | 7,184 |
| Without 1 | 1 to 200 | 4 | 6,634 |
| All | 1 to 200 | 0 | 7,090 |
| 60 MB/s, before and after | 1 to 40 | 8, 0 | 1,992, 2,076 |

It was not run on real processes.

**Tests.** `no_handoff_on_links_of_30_megabytes_per_second_outlasts_its_deadline`, which was an expected failure, and those of
`planner/tests/slow_links.rs`, which fail without the fixes. Cause 3 has no test of its own.

**Cost.** On a slow link, `deadline_too_short` also refuses a request whose answer would have been short enough. A lower `max_tokens` avoids that.

**A lead that was not traced.** With `--fault 0s:slow-link=1%:workers:300s` on that fleet, the build before these fixes completes nothing in 200 s:
157 requests get `unavailable` and 4 fail. A similar run with fixes 1 to 3 completes nothing either. At 2% it completes 79%.
