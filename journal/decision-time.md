# Why a decision takes 68 us on the real fleet

## Problem

On 1,000 real workers in 40 domains at 3,000 requests/s, a decision took 68 us (84 us in a later run), and 120 to
230 us in overload. The load example had shown 24 us. The aims were 35 us, and a p99 round trip under 10 ms at
5,000 workers and 15,000 requests/s with 40,000 interrupted answers. **Both are missed.**

## Method

A temporary build recorded every input of the active scheduler in two simulations of that fleet: loads 1.0, 1.2
and 2.0, and the loss of a zone. Another replayed them into the state machine, timed each decision, counted its
candidates and hashed the replies. So each version gets the same inputs, and equal hashes show equal plans.
The replays shared the machine with nine builds, so only simultaneous runs are compared. Counts are from callgrind.

## Causes

| `e4a76537`, replayed | Share | Prefill and decode candidates | Decode forecasts | Mean, us |
| --- | --- | --- | --- | --- |
| Load 1.0: every search is narrow | 100% | 5.6 and 9.4 | 4.8 | 26 to 41 |
| The same, sleeping until each arrival | | | | 46 to 52 |
| Load 2.0: shed before placement | 9% | 3.0 and 6.8 | 0 | 12 |
| Load 2.0: narrow | 15% | 5.8 and 9.2 | 9 | 46 |
| Load 2.0: narrow, then wide | 76% | 24 and 37 | 65 | 135 |
| The load example in domains of 25 | | 5.4 and 9.1 | 4.3 | 49 to 53 |

1. **The 24 us were another case:** a flat fleet and a saturated planner, which compares four candidates and
   prefetches the next request. In domains, at 3,000 requests/s, the example does the simulator's work and takes
   42 to 48 us on idle cores. Domains of 25 are now its default. We had guessed that the real fleet widens its
   searches at the rated load; the replay has none.
2. **Cold caches.** A narrow decision runs 117,000 instructions through 2,400 lines of code, nearly all once.
   The planner sleeps or reads reports in between. No source line has over 4% of the time.
3. **Half of the real mean is a tail that the replay lacks.** The real median is 42 us, and the 7% of decisions over
   200 us add about 40 us to the mean. The scheduler's four cores were 71% busy, and over half of that was not the
   scheduler. The host took 2.7%, and the mean was 80 and 85 us in the quarters of the seconds in which it took least and
   most. So we attribute the tail to preemption inside the guest. We have no trace of one.
4. **In overload, wide searches dominate.** A plan that uses over half of its budget is searched again. With a second of
   queue on every worker, that is nearly every plan. The wide search also priced the path from each prefill candidate to each decode candidate.

The timed part includes the booking, a fifth of the instructions. It excludes the index lookup and the reports.
Reports cost the planner almost as much again: 3.3 for each request, at 8 us each.

## Changes that keep the plans

The hashes of both replays are equal. So are the digests of four small simulations with hot prefixes, parallel questions,
flex requests and faults, which ran after the first group only. A build took 4 to 9 minutes, so we timed two groups. The
gain of each change is that of its functions, in instructions for each decision.

| Group | Change | Gain by itself |
| --- | --- | --- |
| 1 | A rate keeps its last decay, and the mean answer length is kept until its refresh | `exp` and `expm1`: 7,700 to 2,300 |
| 1 | A bit mask of the sources | Finding a worker's blocks: 4,700 to 2,400 |
| 1 | One inline segment in a pipeline | `memcpy`: 7,200 to 4,900 |
| 1 | Lower bounds dismiss remote decode candidates | In the test's wide search, 52 forecasts to 32 and 233 priced paths to 63 |
| 1 | Forecasts are summed with AVX2 or AVX-512 | 4,700 to 4,300 in a decision. Most calls are in reports, where we lack the old time. |
| 2 | A worker keeps the sum of its pinned blocks | That line was 6% of the time at load 2.0 |
| 2 | A filter of prefixes inside the view; fewer prefetched arrays | With the row above, 10% fewer data misses in a zone's loss |

| Mean decision; three runs of all three at once | `e4a76537` | Group 1 | Both groups |
| --- | --- | --- | --- |
| Load 1.0, us | 37.9, 41.5, 39.5 | 41.1, 39.9, 40.2 | 33.6, 34.8, 34.6 |
| Load 1.0 with sleeps, us | 49.5, 51.7, 48.2 | 47.0, 49.1, 46.4 | 45.0, 45.5, 44.9 |
| Load 2.0, us | 129, 148, 146 | 124, 124, 121 | 103, 108, 110 |
| Instructions, at load 0.9 and in a zone's loss | 117,000; 310,000 | 101,000; 228,000 | 99,000; 218,000 |

Group 1 removed 14% of a narrow decision's instructions and none of its time, and the real fleet's mean did not
change with it. Such a decision waits for memory. Smaller code did not help either: `opt-level = "s"` took 38 and 46 us
against 25 and 32, and doubled the time of a report.

## Fewer wide searches

`simulate --prefill 60 --zones 3 --domain-size 25 --short-run --warm-up 40s --duration 40s --load-steps 30s:2.0 --latency 1ms`.
No request waits for the simulator's planner, so a temporary switch made every decision count as backlogged.

| A backlogged planner widens a plan that | Wide searches, of 49,000 | Good at load 2.0, seeds 3 to 8 | At load 1.15, seeds 3 to 5 |
| --- | --- | --- | --- |
| Uses half of its budget (old) | 12,900 to 16,600 | 74.26, 74.18, 74.36, 73.40, 74.04, 73.75% | 99.98, 100, 100% |
| Would be refused | 700 to 900 | 74.30, 73.46, 73.85% | 99.97, 100, 99.99% |
| Uses half of it beyond the shortest queue, or would be refused (chosen) | 1,700 to 2,200 | 74.79, 73.61, 74.06, 72.98, 74.43, 73.97% | 99.98, 100, 99.99% |

The chosen rule is lower on three seeds and higher on three, by -0.03 points in the mean. We chose it after seeds 3 to 5. It applies
only to a request that has waited 1 ms for the planner, so the simulator's results stay as they were. Its effect on the real fleet is not measured here.

Two further variants were not kept. The same rule for every request changed the good share at load 2.0 by -0.53, +1.01 and
-0.72 points on seeds 11 to 13. Starting resumptions with a narrow search, together with the second rule, removed three quarters of the
wide searches in a zone's loss, and changed it by -0.56, -0.02 and +0.14.

## The load example

```sh
cargo build --release -p kvfleet -p kvfleet-scheduler --bin kvfleet --example load
target/release/examples/load --no-faults --blocks 30000000 --event-rate 30000 --seconds 6 \
    --workers 5000 --rate 15000 --backlog 40000 --resumptions paced
```

An idle 32-core AMD EPYC guest, alternately, with the same example. `e864aaaa` also has the separate queue of resumptions and the
budget's check before the search, to which the gain with a backlog is mostly due.

| | `e4a76537` | `e864aaaa` |
| --- | --- | --- |
| 1,000 workers, 3,000/s: mean decision, us | 46.4, 42.3, 48.4 | 47.6, 42.1, 45.6 |
| 5,000 workers, 15,000/s: mean decision in six runs, us | 33.2 to 37.1 | 29.7 to 33.8 |
| The same: planner, cores | 0.76 to 0.85 | 0.69 to 0.78 |
| The same: p99 round trip, ms | 3.2 to 4.4 | 2.9 to 3.7 |
| Paced backlog: new requests admitted/s | 258, 251, 246 | 14,480, 14,547, 14,831 |
| Paced backlog: their p99 round trip, ms | 55, 35, 54 | 11.3, 18.7, 29.4 |
| Polling backlog: new requests admitted/s | 184, 131, 199 | 15,003, 14,920, 14,953 |
| Polling backlog: their p99 round trip, ms | 108, 107, 109 | 6.8, 10.1, 26.6 |

In the last run of each mode, the scheduler itself refused 114 requests/s.

## What stands in the way

- **35 us at 3,000 requests/s.** The same code takes 32 us at 15,000 requests/s, with five times the workers, and 45 us at 3,000,
  where no change above gained anything. The slower planner sleeps more, and runs colder. Polling would keep it warm for a whole core
  ([scheduler-cold-decisions.md](scheduler-cold-decisions.md)). Four candidates for every request would save about 30%, and cost up to a point of good requests in overload.
- **10 ms with a backlog.** New requests and reports take three quarters of the planner, and resumptions fill it to 0.95. Reports then
  wait 14 to 71 ms on average, and within each mode the p99 is highest where they wait longest. We guess that overdue reports, which go before new requests, cause it.

## A planner for each zone

Not built. By these figures, three planners would each use 0.25 cores at 15,000 requests/s, or 50 us for each request. That
leaves 2.2 cores for resumptions instead of 0.25, and should remove the second miss. The capacity would rise only from about
20,000 to about 32,000 requests/s, because the decision thread already uses 0.47 cores at 15,000. A decision would not get
faster, since each planner would sleep more. A plan that crosses zones would need bookings in two planners.
