# One state for each worker

## Problem

A scheduler stored a worker's suspension five times: in its table of connections, the planner's view, the
pool's members, the health monitor and the index. The copies could disagree. A report of a worker that no
gateway reached suspended it in four of them and made it active in the fifth. A worker without a role counted
as a decode worker. Ticks scanned all workers twice every 25 ms, and several more times every 100 ms. With
10,000 workers, ticks and the overview took 11% of the decision thread, in pauses of milliseconds.

## Decision

`WorkerTable` holds the role, the suspension with its cause, the degradation with its evidence, the slow start,
draining and switching. Each change passes through one function, which also keeps the counts for each role.
Three structures derive from it: the planner's rankings, the pool's weights, and the flag with which index
lookups skip a suspended worker. A lookup samples 8 holders, so filtering afterwards could leave none.

| Scan | Replacement | Rejected without being built |
| --- | --- | --- |
| Silence | Reports enter a FIFO, and only entries that reach a limit are examined. | A heap of deadlines, which moves every healthy worker several times a second |
| Prefill headroom | The ranking sums the workers' speeds for each 4 ms of queue. | Counts times the mean speed, which overstates the headroom when the idle workers are the slow ones |
| Health baseline | Fleet totals for each slot, and a log of bad fetches. Only workers with a recent bad fetch are assessed. | Summaries cached at each worker's report. They lag by up to a slot, so at the start of a fault of the whole fleet a busy worker would stand out. |
| Exclusions | A hash map that is rebuilt when a request's list differs from the last | |

The role controller still visits every worker once a second, and each offer of a departing worker lists the
receivers. The filter for stragglers stays in the policy, because it shortens a list of candidates and makes no
worker ineligible.

## Results

`simulate --prefill 80 --decode 120 --load 0.7 --duration 85s --stream-interval 100ms --fault
10s:KIND:prefill-0..10+decode-0..15:60s`, one run each. Commit `6565e52` has this change, and neither priced
homes nor link scheduling.

| Fault | `65b9c36`: good, p99 TTFT, degradations | `6565e52` |
| --- | --- | --- |
| `slow-link=2%` | 99.95%, 329 ms, 25 | 99.90%, 327 ms, 25 |
| `slow-link=10%` | 99.96%, 322 ms, 25 | 99.95%, 326 ms, 26 |
| `partition-workers` | 100.00%, 330 ms, 25 | 99.99%, 330 ms, 25 |
| `packet-loss=5%` | 100.00%, 319 ms, 37 | 100.00%, 313 ms, 37 |
| `packet-loss=1%` on all nodes | 99.99%, 360 ms, 1 (wrong) | 99.99%, 353 ms, 0 |

The first row looked worse, so the first 6 s of that fault were repeated with seeds 2 to 5. The old version had
35, 56, 36 and 40 late requests, and the new one 33, 51, 24 and 26.

The aim of fewer lines was missed. The table and the queue of plan requests added 280 lines of code to the
scheduler, and later removals took back about 100. Incremental totals need more code than the scans did.
