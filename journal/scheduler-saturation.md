# The scheduler's capacity, and what it does beyond it

## Problem

The target is 30,000 admissions a second with 10,000 workers, at a p99 round trip under 5 ms. `17eee01` met it
([scheduler-budget.md](scheduler-budget.md)). `65b9c36` took 5 s, and went on planning requests that their
gateways had given up long before. The changes here reached about 25,000 a second.
[scheduler-pipeline.md](scheduler-pipeline.md) continues from there, and removes the huge pages again.

The `load` example has also become harder. Workers now report a sample for each fetch, of which 0.1% are slow.
Each gateway excludes a changing 0.5% of the workers, and 2% of the plans are cancelled and requested again.

## Profile

The guesses were scans, forecasts, the number of candidates and the check of exclusions. Scans were 11% of the
decision thread, and forecasts about 8%. The rest was flat. In later profiles no source line had more than 3%,
and the top lines were all the first load of a record: a worker's view, a calendar, a booking or a table slot.

## Changes

`cargo run --release -p kvfleet-scheduler --example load -- --workers 10000 --rate 30000 --seconds 10 --no-faults`
on an idle 32-core AMD EPYC guest, three runs each. The first two rows alternated, and so did the last two.
Changes in one row were not measured apart.

| Commit | Change | Admitted/s | Mean decision, us | p99 round trip, ms |
| --- | --- | --- | --- | --- |
| `f22afd2` | [No scans](worker-eligibility.md); the excess is refused | 12,724; 14,583; 12,573 | 33.5 to 37.3 | 6.6 to 8.1 |
| `fb570c2` | Reports and candidates are prefetched; at most about 12,000 forecasts are rebuilt a second; a cancellation subtracts from its forecast | 16,953; 18,698; 18,429 | 29.5 to 31.5 | 5.7 to 6.8 |
| `eb59595` | About 10 candidates instead of 27; 50,000 reports a second instead of 100,000; more prefetching | 20,760; 21,495; 21,856 | 26.9 to 27.9 | 7.3 to 7.5 |
| `15b2137` | The heap is collapsed into huge pages | 25,513; 23,742; 25,665 | 23.6 to 24.8 | 7.3 to 20.0 |

- **Fewer candidates gained less than expected.** The workers at the top of a ranking were probably in the cache already.
- **Huge pages** were once [removed](removed-optimizations.md), because a fault that fills one can take 9 ms in a
  guest. A background thread now calls `MADV_COLLAPSE` once the process has 256 MiB, so small clusters are
  unaffected. The process took 2.3 to 2.8 GB instead of 2.2.
- **The longer report interval** starts above 5,000 workers, and reaches a standby's 200 ms at 10,000. Its effect on
  the quality of plans at that size was not measured. Simulations of 1,000 workers use reports that are 300 ms old.

A request now costs 40 us, of which 24 are its decision. The target needs about 29. Not tried: fetch samples and
home placement on another thread, prefetching the next queued request's index entries, and several decision threads.

## Saturation

A backlog used to form in sockets and channels, where nothing knew its age. The driver now reads ahead into a queue
of the state machine, which skips a request whose cancellation is already there. A queue that exists for over 90% of
the time, for about 100 ms, is no burst, and new requests that have waited 4 ms are then refused. The scheduler grants
no credit meanwhile, because it could not refuse the requests that credit admits.

| Option | Verdict |
| --- | --- |
| A fixed limit on the wait | A pause of the process would refuse a backlog that takes milliseconds to plan. So gaps between decisions count as 1 ms at most. |
| Answer `unavailable`, so that the gateway asks a standby | Each scheduler books the other's plans, so the load would return. Not built. |
| As in CoDel, a queue that has not emptied for 100 ms | This is the likely cause of the 16 and 20 ms in the last row: near its capacity the queue empties now and then, and saturation has to be found again. |
| The same, held for 1 s after each refusal | After one overload, a short burst each second would keep an idle scheduler refusing. |

The first row was offered 2.1 to 2.4 times what it admitted. At most 0.2% of its plans took over 25 ms, it read all
reports, and it suspended no worker.

The final version was measured only with `--workers 1000 --blocks 24000000 --event-rate 10000 --seconds 4`, on five
cores of a busy machine that it shared with the load. The two rates alternated, and both exceed its capacity there.

| Offered/s | Admitted within 25 ms, each second | Admitted later | p99 round trip, ms |
| --- | --- | --- | --- |
| 25,000 | 20,917; 21,789; 20,818 | 288; 455; 438 | 30; 29; 32 |
| 50,000 | 19,389; 20,837; 21,246 | 2,761; 386; 151 | 56; 28; 24 |

An earlier version had p99s of 15 to 22 ms in the same runs, while the machine was less busy. A stall of the socket
thread looks like idle time and ends saturation, which may explain part of the difference.
