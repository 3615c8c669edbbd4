# Admitted requests failed while most pairs of workers were cut off

**Found by** the model that fixed [the total partition](history-pool-partition-admits-everything.md), as a limit of that fix.

**How it showed.** With `simulate --load 0.3 --duration 60s` and `partition-workers` faults from 5 s to 45 s, plans kept using broken pairs,
and requests ended with `retries_exhausted`.

**Cause.** No worker is an outlier when all are affected, at most half of a role is degraded, and a retry avoids one worker at a time.

**Rejected.** A lower threshold for refusing everything. With four groups, it would turn 7 failures into about 700 refusals.

**Fix.** From 20% of failed handoffs, the scheduler computes the connected components of the pairs that work, and plans each request
within one. Ordinary admission then refuses what that component cannot serve. A hash of a block key selects it, which keeps most cache hits.

| Fault on 8+12 workers, 1,100 requests | Before: failed, refused, good | After |
| --- | --- | --- |
| 2 equal groups | 8, 0, 1,039 | 0, 0, 1,100 |
| 4 groups | 7, 1, 946 | 0, 0, 1,098 |
| 8 groups | 51, 208, 557 | 0, 3, 1,093 |
| 10 decode workers cut off | 114, 427, 516 | 0, 119, 975 |
| 4 groups of 40+60 workers, 5,333 requests | 67, 0, 4,265 | 0, 0, 5,312 |
| 40% packet loss on all workers (no partition) | 0, 1, 858 | 0, 0, 866 |

**Test.** `plans_use_the_pairs_that_a_partial_partition_has_left`.

**Cost.** During such a fault, each decision reads a list of all workers, and a request can be refused while another component has room.
Broken pairs that leave the graph connected are still left to retries.
