# Admitted requests failed on very slow links (L19)

Found by an independent tester (a model), in the simulator.

**Symptom.** On real processes with `hardware.link_rate=30MB`, all three admitted prompts of 5,000 tokens failed with
`retries_exhausted`. At 125 MB/s, prompts of 20,000 tokens completed.

**Cause.** One block takes 0.6 s on that link, and a decode worker gave up on its last source after 400 ms of silence.

**Fix.** That timeout is at least the time of four units at the estimated rate. All three admitted prompts now complete.

**Test.** `handoff_completes_on_a_link_that_takes_longer_for_a_block_than_the_source_timeout`.

**Cost.** On such a link, a decode worker notices a dead source later.

## The failures in the simulator

`simulate --prefill 2 --load 0.05 --duration 300s --set hardware.link_rate=RATE`, summed over seeds 1 to 20 (4,558 requests), had 93
failures at 125 MB/s in 0.3.0, and 138 on a build between the admission fixes and the fix above. That build was not kept, so the rise
was not traced. The fix above had already taken the count to 13. Four more causes remained.

1. **The simulator's heartbeats waited behind whole blocks.** A worker cuts a full-size block into parts, and keeps 15 ms of them in
   flight. A simulated block is indivisible, so three of them held heartbeats for 0.4 to 1.8 s, and gateways lost healthy workers. Such
   messages now wait as long as they would behind slices. This corrects the model, not the product. It changes nothing
   where a block takes under 5 ms at the configured rate, which includes every seeded run and its `slow-link` faults.
2. **Only one timeout allowed for slow blocks.** Those of other sources, copies, probes and readers now do too.
3. **A small message made a block cross the reader's link twice,** in the simulator and in a worker's emulated link. It marked the
   link as busy until its own arrival, so the block that was under way started again. A lone handoff got 70% of the link. A harness with only
   the two windows reached 99%, which ruled out the first guess, the rate estimator.
4. **Probes that waited behind blocks degraded healthy workers.** The reported delay now leaves out that wait.

| Build | 125 MB/s: failed, good, workers lost | 30 MB/s: failed, good, workers lost |
| --- | --- | --- |
| Before | 13, 812, 1,147 | 89, 90, 1,092 |
| 1, and 2 without the readers' timeout | 0, 1,284, 0 | 34, 232, 0 |
| All | 0, 2,006, 0 | 10, 541, 0 |

**Tests.** `no_admitted_request_fails_on_links_of_30_megabytes_per_second`, `links_of_125_megabytes_per_second_move_no_request`,
`a_handoff_fills_a_link_on_which_a_block_takes_longer_than_a_heartbeat`.

The last 10 were 504s. Seven were admitted with a first token predicted after 86 to 106 s of a 112 s deadline. Three were predicted
after 197 to 241 s, which only the planner's probe of a slow link admits. `handoff-outlasts-deadline.md`
has their fix. The end of the memory forecast at 21,000 steps was not examined.
