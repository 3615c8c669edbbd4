# The causes of five seeds that recover too slowly

The simulator found them. Each was traced through the role controller's estimates or the planner's decisions, and each figure is
the count that completes after healing, over 8 to 24 histories that differ by 1 us of latency.

| Seed | Cause | State |
| --- | --- | --- |
| 32000825 | Prefill was 99% busy and refused requests for 20 s, beside two decode workers at 30%. The controller excludes the share of interrupted answers from the demand, and applied that to the refused requests too. So the backlog kept the pool small, which prolonged the backlog. | Fixed: from 27 to 32, where 28 are needed |
| 32000719 | The same, and the only scheduler restarts at 15 s. With its short history, the imbalance stays within the tolerance for noise until the run ends. | Open: 22 or 23, where 24 are needed |
| 32007819 | A rollout replaces all 17 workers in 9 s at load 2. Interrupted answers near their deadlines of 30 s are exempt from the recovery budget, and share prefill with up to 40 retries of each request until 26 s. | Open: the trade-off of [recovery-backlog](../recovery-backlog.md) |
| 32002865 | The `feedback` controller returns to 3+3 workers at 20 s, where 5+1 is best, and a burst of cold prompts at 29 s exceeds three prefill workers. Why it returns was not found. | Open: 53 to 68, where 60 are needed |
| 26009573 | `least-loaded` has no admission control, so the backlog of the faults keeps its queues at the deadline. | Open, and inherent in that baseline |

25000853 now passes in 8 of 8 histories, and 25001530 in 7 of 8.

**Fix.** The refusals of the smaller pool count in full. That changed 3 of the 800 new seeds from 33000000. Over 8 histories their means
went from 84 to 84, from 83 to 82, and from 222 to 194; the last varies between 115 and 262 with either build.

**Tried.**

- Counting the refusals of either pool in full took the frozen seed 9320012 from 64 to a mean of 55, since it held that fleet at 3+1.
- Counting a backlog as demand once it has lasted two windows changed nothing for these seeds, and took 22007833 from 127 to 105.

**Test.** `requests_that_are_refused_beside_a_backlog_enlarge_the_prefill_pool`. `seed_32000719_recovers_from_its_faults` and
`seed_32007819_recovers_from_its_faults` are expected failures. Seed 32002865 has since come to pass, without a fix aimed at it, and is a plain test.
