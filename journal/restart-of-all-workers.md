# The scheduler while all workers restart

## Problem

On 1,000 workers, 15% of the new requests were good for 15 s after all workers had restarted on their disks, and reports waited
for seconds. [full-size-recovery.md](full-size-recovery.md) has the run and its limit. This entry is the scheduler's side.

## Where the time went

From the three schedulers' metrics in each second of that run, on `e4a76537`:

| Step | Ended after | What it waited for |
| --- | --- | --- |
| The processes start and read their records | 1.4 s | |
| They connect to the schedulers | 2 s | |
| Gateways connect to them | 4 s | Probably the gateway's pacing of one dial in 1 to 2 ms |
| Their first reports are applied | 4 to 5 s | The queue of reports, which was 1.3 s long by then |
| Their deletion logs are verified, so they show their disks | **30 s** | The same queue, 2 to 5 s long, several times in a row |
| The index has all 24 million blocks | 32 s | The decision thread, which applied up to 8.5 million blocks a second |

A returning worker has no slow start: only a worker that was degraded has one.

A verification needs the worker's message, the end of the open round of the log, a round that reads and a round that writes. Each round
is a message to another scheduler and its answer, and both shared the workers' queue. That is up to seven waits. After 500 ms an
unverified worker joins with an empty snapshot, so the index counted as complete with 0.5 million blocks.

When one zone returned, no scheduler was saturated by requests, but reports still waited 0.1 to 0.7 s, and the verifications ended after 6 to 7 s.
The loop then alternated one batch of reports with a slice of snapshots, on hosts that took up to 40% of the CPU time.

Two guesses from reading the code were wrong:

- **That the relay's batches had one report each.** They averaged over 10. The loop was simply too slow for one batch in each iteration.
- **That an idle scheduler sheds a request after any wait of 4 ms.** It always needed a queue for 90% of the time. But resumptions
  supplied that queue, and only new requests were shed. So the limit of 4 ms stays, and only new requests count towards saturation.

## New requests, then reports, then resumptions

Resumptions have a queue of their own. An iteration gives the planner up to 8 new requests, 24 of the workers' messages, and 2 resumptions.
The last two wait while the planner has over four batches, because its own queue is a FIFO too. Against starvation, a full batch still
takes one resumption, and messages that are 75 ms old are read 96 at a time. A resumption that has waited 500 ms is deferred. An expiry would count
towards its gateway's recovery timeout.

The load example with `--workers 1000 --rate 2700 --blocks 4000000 --event-rate 5000 --seconds 6 --backlog 24000 --no-faults`, alternately,
on 6 cores of a machine with a load average of 90. Old is a release build of `e4a76537`, and new a debug build with only this change.
The two queues and the count of messages were not measured apart.

| Gateways | Scheduler | New requests admitted/s | Refused/s as saturated | Mean wait of reports, ms | Its p99, at most | p99 round trip, ms | Resumptions placed/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Polling, as in 0.5.0 | Old | 97; 81; 83 | 2,551; 2,546; 2,563 | 105; 108; 107 | 250; 250; 250 | 157; 132; 126 | 250; 297; 330 |
| | New | 2,691; 2,580; 2,711 | 0; 121; 0 | 23; 59; 3 | 100; 250; 50 | 131; 475; 21 | 281; 41; 429 |
| Paced | Old | 1,288; 1,593; 1,343 | 1,409; 1,125; 1,353 | 54; 46; 57 | 250; 250; 250 | 41; 46; 41 | 1,890; 1,849; 1,881 |
| | New | 2,566; 2,573; 2,576 | 0; 0; 0 | 8; 13; 23 | 100; 100; 100 | 14; 58; 30 | 1,329; 1,308; 979 |

The cost is the last column: a third fewer resumptions were placed, while twice as many new requests took the same workers. The round trips
vary with the machine's load, and the 475 ms were not traced. Polling gateways cancel after 100 ms, so 98% of their requests time out with either scheduler.

Starting no resumption while any report waits was tried too, with 2,000 workers, 6,000 requests a second and a paced backlog of 40,000. Reports waited 46, 26, 46
and 75 ms on average, against 53, 51, 41 and 47, and fewer resumptions were placed in every pair. It was dropped.

The histogram of the wait counted batches and ended at 1 s. It now counts messages and ends at 5 s. It starts when the relay has a message, so it
omits the time in a socket.

## The rounds of the deletion log

| Change | Effect |
| --- | --- |
| The decision thread reads the other schedulers' connections itself, with those of the gateways | One wait in the workers' queue instead of up to seven |
| A change of the roster goes to a peer with the next round's message, or the next tick | 200 joins during one round send at most 2 messages to each peer instead of one for each join |

When 600 idle workers restarted on this machine, the messages other than reports in a scheduler's queue of workers fell from 27,900 to 18,400. Its decision
thread took 0.70 and 0.67 s of CPU time, in one run each, which is no measurable gain. No queue forms on an idle fleet, so only the run on
1,000 workers can show the time that this saves.

Not built: a second queue for the log's messages in the relay. They must stay in order with their connection's start and end, or a round could take the
answer of a dead process for that of its successor.

The remaining 30 messages for each worker are probably its answers to the pushes of the roster's version, which are limited to 4,000 a second.

## Deferring resumptions while the index is incomplete: removed

A resumption that is planned before the snapshots arrive computes blocks that an SSD has. The commit "Defer resumptions while returning workers are not indexed"
deferred them for up to 4 s, from the first return after the loss of most workers until 90% were indexed.

Simulator, load 0.9, two retries, three zones, three seeds for each row. Temporary switches slowed the snapshots.

| Fleet and return | Requests not good after the kill | With the deferral | Recovered after, s | With the deferral |
| --- | --- | --- | --- | --- |
| 40+60, over 2 s | 1,955; 1,952; 1,751 | 2,108; 2,230; 1,897 | 8; 9; 10 | 9; 10; 9 |
| The same, with snapshots of 128 blocks a report | 1,824; 1,929; 1,785 | 2,047; 2,170; 1,929 | 9; 9; 10 | 10; 11; 11 |
| 20+30 with pacing, over 1 s, with only the first 512 blocks of each snapshot for 3 s | 725; 660; 732 | 792; 751; 855 | 8; 7; 9 | 8; 8; 9 |

It lost in all nine pairs. Our reading: the stalled budget already bounds what resumptions take from new requests, and the deferral only moves that burst
to a later second, in which more new requests could have been good. A snapshot also starts with the most recently used blocks. So the
repair is to shorten the time without an index. For the same reason an unverified worker still counts as indexed: that flag only orders the schedulers, and all of them lack its blocks.

The index itself is no longer the limit at this size. In the load example, 900 workers with 22 million blocks resynced in 2.1 s, with a p99 wait of reports under 20 ms.

## Results

One run on 1,000 workers of `9914ba1f`, which also has the gateway's pacing and other changes, against the one above. Seconds after the restart:

| | `e4a76537` | `9914ba1f` |
| --- | --- | --- |
| All workers are active | 4 to 5 | 3 |
| All disks are in the index | 32 | 5 to 8 |
| The same when one zone returns | 7 | 3 to 4 |
| The longest mean wait of reports in one second | 5.4 | 0.17 |

`benchmarks/restart_workers.py --prefill 20 --gateways 3 --warm-up 50 --duration 25 --scheduler-cores 4 --busy-processes 2` does not saturate a scheduler: reports waited
1 ms or less on average with both commits. It recovered after 6, 7 and 7 s before, and after 8, 6 and 8 s. The first 5 s were 49, 37 and 51% good before, and 78, 66 and 53% after.
From 2 s on, 0, 2.4 and 0% of the attempts were `unavailable` before, and 1.8, 3.2 and 2.7% after. The second binary was a debug build, and we did not trace that rise.

### 300+450 workers on one machine

`benchmarks/restart_workers.py --prefill 300 --warm-up 120 --duration 50` with seeds 8201 to 8203, release builds, alternately on an otherwise idle 32-core guest.
**Neither commit recovered within 50 s.**

| | `4dbde009` | `fc1160c3` |
| --- | --- | --- |
| Good from 5 to 10 s | 1.6; 0.2; 0.0%* | 10.7; 32.4; 24.1% |
| Good from 45 to 50 s | 34.9; 13.7; 0.0%* | 4.6; 2.8; 19.7% |
| Mean wait of reports from 2 s, s | 6.6; 7.4; 5.3* | 0.5; 1.2; 0.5 |
| Attempts that were `unavailable` from 2 s | 50; 52; 36%* | 34; 36; 28% |
| Failed requests | 255; 57; 7,978* | 1,451; 403; 0 |
| CPU time of the run of about 235 s, s | 5,257; 5,170; 3,093* | 5,314; 5,479; 5,305 |

\* The guest's CPUs waited 3,171 s for the host's, against 6 to 307 s in the other runs. That fleet had collapsed before the kill.

The new commit starts better, and its reports wait a tenth as long. But in the two comparable pairs it ended worse and failed more requests, and we traced neither.
The machine probably lacks the CPU time: a run averages 22 to 23 cores with its idle start and end, and up to 148 workers were suspended
24 s after the restart. Four runs, two of each commit, also had `invalid_request` violations, whose examples were not kept. A smaller fleet, or schedulers and
gateways on cores of their own, would tell the product's share from the machine's.

### 200+300 workers on one machine

The same with `--prefill 200 --warm-up 75 --duration 40` and seeds 8301 to 8303, which leaves the machine spare CPU time.

| | `4dbde009` | `43dae549` |
| --- | --- | --- |
| Good in the first 5 s | 13; 12; 7% | 66; 63; 60% |
| Good from 5 to 10 s | 43; 35; 29% | 97; 88; 87% |
| Good from 10 to 15 s | 87; 95; 91% | 96; 92; 77% |
| Recovered after | 12; 11; 12 s | 12; 13; 18 s |
| Mean wait of reports from 2 s | 580; 371; 579 ms | 8; 10; 5 ms |
| Attempts that were `unavailable` from 2 s | 26; 24; 28% | 0.5; 1.1; 0.4% |
| Late refusals | 7,233; 6,187; 9,694 | 360; 431; 624 |
| Failed answers | None | None |
| CPU time | 3,092; 3,105; 3,157 s | 3,139; 3,216; 3,221 s |

Far more requests are good, but the last interval under 97% is no earlier, and in one run 6 s later. About 10% of the attempts are shed as `over_fair_share`.

## What stands in the way

| Aim | On 1,000 workers | Measurement |
| --- | --- | --- |
| The p99 wait of a report is under 100 ms from 2 s on | At most 250 to 500 ms from 2 to 8 s, and 100 ms from 8 to 18 s. Later 20, 100 and 500 ms on the three schedulers | From 2 to 8 s the decision thread spent 30 to 60% of its time on snapshots and ticks, and its 4-core machine was only 14 to 19% idle. The later 500 ms were on a machine whose host took 48% of its CPU time. |
| Every 5 s is 97% good within 17 s | 65 to 91% from 17 to 48 s | The hosts of three gateways took 43 to 57% of their CPU time, and those served 26 to 61% well. The others served 83 to 98%. Most refusals were a gateway's own. |
| Under 1% of the attempts are refused for a late scheduler | About 10% were `unavailable` from 8 to 23 s, and under 1% `scheduler_overload` | We did not separate the schedulers' lateness from that of the starved gateways. |

The next step for the first row would be to apply snapshots on the relay's thread, as live events are.
