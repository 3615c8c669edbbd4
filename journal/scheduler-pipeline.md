# The planner on a thread of its own

## Problem

With 10,000 workers, a scheduler must admit 30,000 requests a second at a p99 round trip under 5 ms. Its one
thread spent 40 us on each, and admitted 25,000 ([scheduler-saturation.md](scheduler-saturation.md)). At 20,000
a second, three runs had p99s of 3.6, 22 and 778 ms, for no known reason.

The real load needs about nine idle cores. So a temporary program drove the state machine with the same
synthetic workers and gateways on virtual time, and measured the CPU time of each stage. It gave 35 us a
request with 10,000 workers, and 22 us with 200. Cache misses on the workers' records are therefore the smaller
part, and no prefetching could be enough. About 60% of the time was in the load view, the policy and the bookings.
The same binary took 35 to 66 us on a busy host, so only simultaneous runs were compared.

## Options

| Option | Verdict |
| --- | --- |
| The planner on one thread; lookups, homes, health and telemetry on another | Chosen. Decisions stay serial, so each sees all earlier bookings. |
| Several threads that evaluate the policy at once | Not built. Bookings and reports, about half of the planner's time, would stay serial, and concurrent decisions would all choose the least loaded worker. |
| Several planners, each with a part of the workers | Not built. A document's stripes are on workers of every part, so each planner would see only some of a link's bookings. The decision thread, at 0.65 cores, would be the next limit. |
| Decode forecasts on a third thread | Not built. By the profile it saves 2 of 26 us, because the planner still has to store each result. |

The planner takes a queue of tasks, and returns it executed. The pool reads the returned queue, so both see
workers, plans and cancellations in one order. The planner has a copy of each worker's state, which the tasks
update. It reads the index only if a lookup has sampled the holders, and then checks that each run still
has its key.

## Results

`cargo run --release -p kvfleet-scheduler --example load -- --workers 10000 --rate 30000 --seconds 10 --no-faults`
on an otherwise idle 32-core AMD EPYC guest. The rows of each pair alternated.

| Version | Admitted/s | p99 round trip, ms | Planner, cores |
| --- | --- | --- | --- |
| Pipeline, four threads for gateways | 29,286; 29,884; 29,686 | 19.1; 12.5; 18.3 | 0.86 to 0.91 |
| The same without `MADV_COLLAPSE` | 29,539; 29,879; 29,890 | 14.9; 11.0; 8.2 | 0.84 to 0.93 |
| With the small changes below | 29,897; 27,113*; 29,478* | 8.4; 47*; 17* | 0.86 to 0.92 |
| The same with four candidates after a wait of 1 ms | 29,949; 24,504*; 29,899 | 3.8; 56*; 7.2 | 0.78 to 0.89 |
| `d1644c8`, before this work, on a Zen 3 host | 19,753; 21,956; 23,837 | 51; 7.4; 7.7 | One thread, 0.96 to 1.00 |
| `1ab23a5`, in which reports also yield to requests | 29,867; 29,910; 29,993 | 8.0; 7.0; 4.7 | 0.88 to 0.91 |

\* The guest's CPUs waited 23 to 100 s in all for the host's during this run, against about 1 s or less in the others.

**`1ab23a5` meets the p99 in only one of three runs**, and refuses 71, 29 and 0 requests a second.

For overload, it ran with `--seconds 4` at two higher rates, at which the synthetic workers are faster. Offered 45,000
a second, it admitted 40,159, 36,894 and 42,895 within 25 ms. Offered 90,000, it admitted 37,587, 40,077 and 43,456,
which is 94%, 109% and 101% of the run before, at a p99 of 7.1 to 7.3 ms. The worst is 86% of the best of all six runs.

With 1,000 workers, the p99 during a resync of all workers was 2.06 ms against 2.15 ms before, in one run each.

- **Huge pages** gained at most 3% and lengthened the tail. With them, single decisions took over 5 ms and reports
  once waited over 250 ms. Without them, no decision of those runs took over 1 ms. They are the likely cause of the
  stalls at 20,000 a second, but we have no trace of one. They are removed.
- **Four candidates instead of ten** save about 6%. Forced on every request in the simulator, they lose almost
  nothing (below), because a slow plan still widens the search. We did not also skip splits, which would slow long prompts.
- **Reports yield to requests** for up to 100 ms. They take a third of the planner, which should then be free for a
  burst. But `1ab23a5` reads them only while the planner has at most one batch. They waited 92 to 99 ms on average,
  so no reserve was left. We then alternated two looser limits on a busier Zen 3 host, and the second was better in
  each pair. Neither was alternated with `1ab23a5`, or with a version in which reports do not yield.

| Reports are read while the planner has at most | Admitted/s | p99 round trip, ms | Mean wait of reports, ms |
| --- | --- | --- | --- |
| Two batches | 29,183; 29,446; 29,630 | 19.6; 12.0; 11.7 | 100; 89; 77 |
| Four batches (chosen) | 29,423; 29,950; 29,924 | 15.8; 4.1; 7.6 | 50; 6; 34 |

The planner remains the bottleneck, at about 28 us a request. Meeting the p99 in every run probably needs a quarter
less, and several planners are the next design to try.

These small changes were measured only in groups. Together they saved about 10% of the planner's time in the
temporary program, and nothing that the real runs can show.

| Change | Kept |
| --- | --- |
| A booking ends with its decode worker's report alone; calendars stay inline; the forecast's loop is vectorized | Yes |
| Prefetching the ten best-ranked workers | No. It cost as much as it saved. |
| `Vec` instead of large `SmallVec`s in the policy | No. Allocation rose by what copying fell. |
| A rational approximation of `exp`, and cached end probabilities | No. About 2% and 1% by the profile. |
| Rankings as vectors in a B-tree instead of linked lists, which is about 50 lines shorter | No. They rose from 3% to 7% of the planner. |

A version with the last two failed `plans_follow_a_fall_of_every_link_to_a_quarter`, with 5 bad requests where 4 are
allowed. Over 24 seeds of a similar command it had 12 bad requests against 21 before, so the test's seed is near its
limit for any change of random order. The test is unchanged, and passes.

## Quality of plans

Simulator. `80eeb37` has the pipeline and `5d40942` the rest, but both also have changes to the policy, so the
table shows only that nothing is worse. The first rows are `simulate --prefill 20 --short-run --warm-up 60s
--duration 60s --stream-interval 100ms` with seeds 1 and 2. The others are the runs of
[worker-eligibility.md](worker-eligibility.md), with their p99 TTFT.

| Good requests | `01f0057` | `80eeb37` | `5d40942` | Always four candidates |
| --- | --- | --- | --- | --- |
| Load 1.15 | 99.18% | 99.38% | 99.33% | 99.34% |
| Load 1.0, 100 Gbit/s | 99.99% | 99.99% | 99.99% | 99.97% |
| Load 0.8, 25 Gbit/s | 81.44% | 83.04% | 82.83% | 83.15% |
| `slow-link=2%` | 99.99%, 940 ms | 99.99%, 974 ms | 99.99%, 403 ms | |
| `slow-link=10%` | 99.99%, 743 ms | 99.99%, 387 ms | 100.00%, 365 ms | |
| `partition-workers` | 100.00%, 355 ms | 100.00%, 350 ms | 99.99%, 353 ms | |
| `packet-loss=5%` | 100.00%, 348 ms | 100.00%, 337 ms | 100.00%, 337 ms | |

`simulate --seeds 0..150` passes on `1ab23a5`, with 1,466 faults.

## Detailed rules at 6cdf2c10

| Thread | Work |
| --- | --- |
| Decision thread | Keeps the workers' states and looks each request up in the index. After the planner has decided, it chooses homes for the new blocks and replies. |
| Planner | Keeps the view of the workers' load, chooses workers and sources, and books them. While the scheduler is nearly idle, the decision thread does this itself. |
| Relay | Exchanges messages with the workers' connections, and applies their block events to the index. |
| Socket threads | Encode and decode messages. Gateways and workers have separate threads. |

When requests queue for the planner, workers' reports wait behind them for up to 100 ms, and from 50 ms it gets them in pairs. The work for one decision or
one report does not grow with the fleet, because a decision compares a few candidates and the fleet's totals are kept
incrementally. The role controller and the deletion gauges visit every worker at most once a second.

A worker reports to each scheduler every `worker.report_interval`. From 128 workers, a scheduler asks
for a longer interval: 100 ms while it plans requests and 200 ms as a standby, or a quarter and a half
of `scheduler.worker_timeout` if that is less. Between 5,000 and 10,000 workers, the first interval grows to the second.
