# Refusals later than 50 ms

## Problem

`chaos --duration 10m --seed 21` had one refusal after 59 ms, and saturated machines had many. The
gateway's own histogram counted them as in time, and nothing said where the time went.

## Instruments

- Each refusal carries `x-refused-after-ms`, which the history keeps beside the client's figure.
- A scratch program slept for 2 ms on each core and logged late wake-ups, with their run-queue wait.
- `perf record -e sched:sched_switch -e sched:sched_waking` over 42 s of a `chaos` run.

The distribution said more than the one event. On a quiet 8-core VM, all 203 `unavailable` refusals
of seed 21 took 41 to 49 ms, because each waited for the 40 ms timer. In the same run, a thread that
woke on some core waited over 4 ms for it 851 times, up to 29 ms. Ten milliseconds of slack could not
be enough.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| A cut-off gateway waited the whole window for every request | The 203 refusals above | A scheduler that has owed a reply for 50 ms gets one probe each 250 ms, and other requests are refused at once. The retry for excluded workers waits only for one that is connected and merely slow. |
| The window ignored the network | Admissions take 6 ms at the median and 13 ms at p99 | The wait is twice the reply timeout plus 3 ms: 25 ms on an idle loopback, 40 ms from a round trip of 8 ms. Replies that arrive first still admit until 40 ms. |
| Reading a large body did not count | Seed 21 was slowest at the same request in three runs (59, 51 and 49 ms). It has 1.2 MB, and the gateway's figure was 7 ms below the client's. Of the six largest such differences, five had bodies over 1 MB. | Arrival is the kernel's receive timestamp of the last read. Before, `TCP_INFO` was sampled once, at the start of the body and in ticks of 4 ms. |
| The descriptor table doubled | The trace shows the accepting thread blocked for 35 ms and woken by `rcu_preempt` | The table is sized before the first thread starts, when growing it needs no grace period. |
| The gateway waited for the CPU | Below | Niceness -10, where it is permitted |

The first two changes and the descriptor table, with bodies parsed as they arrive, on seed 21:

| | Before | After |
| --- | --- | --- |
| `unavailable`: median, maximum | 41.5, 48.9 ms | 1.5, 33.0 ms |
| Refusals over 35 ms | 203 | 0 |
| Completed | 97.8% | 98.7% |

The shorter wait refuses no more on a slower network. In the simulator, with a pause of a scheduler and
of a worker of each role, round trips of 5, 9, 13 and 18 ms gave 0, 3, 7 and 7 refusals of 4,730 before,
and 0, 3, 5 and 3 after.

Timestamps replace a `peek` and a `getsockopt`. A request of 350 KB cost 0.59 and 0.62 ms of CPU
before, and 0.63 ms in both runs after.

## Saturated cores

`bench` with 8+12 workers, the load generator and every node on 2 cores, at loads that alternate
between 3 and 12 for 8 s. Each figure is the late refusals among about 2,900 in one run.

| | Late |
| --- | --- |
| Before | 78, 145, 496 |
| The changes above, and the new body parser | 4, 6, 76 |
| That, with workers at niceness 10 and `SCHED_BATCH` | 16, 22, 32 |
| That, with the gateway at niceness -10 instead (chosen) | 0, 0, 4 |

On three other seeds, with a faster gateway, the counts were 8, 43 and 48 before; 0, 7 and 21 at the
default priority; and none at niceness -10.

The cost is on the gateway's neighbors: the generator's p99 lag rose from 5-13 ms to 39-298 ms.
Admitted requests rose from about 660 to 780. Lowering the workers needs no privilege, but the
gateway still competes with the generator and the schedulers.

## A gateway that loses most of a large fleet

200+300 workers with TLS on 8 cores, 250 requests/s, one of two gateways cut off from 480 workers for
6 s by a packet filter, one run: 145 refusals, none late, the slowest after 45.4 ms. The other gateway
refused 103 of them at the timer, just after the cut and in the second after healing; which node was
slow to answer it was not traced.

## Admitting on a plan

On 57 machines, 27 of 4,475 refusals were still late. Admission took 12 ms at the median and 32 ms at
p99 there, so the wait was the whole 40 ms, and noisy hosts added 5 to 30 ms. Also, 0.18% of arrivals
were refused without a fault, only because two round trips did not fit.

The wait now ends at 25 to 30 ms. A request that holds a plan by then is admitted on the scheduler's
booking, and goes on like any admitted one: it starts when its workers accept, and moves after a
rejection or 100 ms of silence. It is still refused if a worker has rejected it or the gateway is not
ready, so that an overload or a partition does not become a failure after admission. The reply timeout
is at most 25 ms instead of 35, or a silent scheduler would never be hedged.

| Simulator, 8+12, 18 ms round trip, one seed | Before | After |
| --- | --- | --- |
| A scheduler and two workers pause: refused of 3,300; slowest | 7; 40 ms | 3; 30 ms |
| A gateway is cut off from all workers for 15 s: refused, failed | 6, 89 | 2, 92 |
| Load 1.5: good of admitted; failed | 99.50%; 0 | 99.59%; 0 |
| Load 3: good of admitted; failed | 99.52%; 0 | 99.54%; 0 |

With a 1 ms round trip, all four runs gave the same counts as before.

## A body that took its thread

With six prompts of a million tokens at once on 2 cores, refusals took up to 62 ms, even for a prompt
of 513 ids. One body had ids of 9 and 10 digits, which take the scalar parser: 52 to 70 ms on one HTTP
thread. Its task did yield after each megabyte, but hyper wakes it at once, and Tokio looks at sockets
and timers only when no task is runnable or after 61 polls.

| One run each, on shared cores | Slowest refusal in the worst batch |
| --- | --- |
| Before | 74 ms |
| The task waits for the I/O driver after each turn | 45 ms |
| That, and a turn ends after 1 ms | 34 ms |

## A 20 ms wait for a core

Seed 23 of the ten-minute runs had a refusal after 52 ms: the timer at 31 ms, and a 20 ms run-queue wait
while four nodes restarted. A profile of such restarts on the development VM shows no long work at the
raised priority; the tokenizer loads before it is raised. It does show the kernel's `kdamond` running
for 13 to 26 ms twice a second, and 13 to 15 ms of address-space teardown for each `exec`, on a kernel
without preemption. Which of them it was is unknown. The wait on a short round trip is now 25 ms.

With that, seeds 21 to 24 pass, one run each; the slowest refusal is 33 ms, and 29 ms on seed 23.

A gateway on 2 cores at ordinary priority, saturated with random words, had refused after up to 42, 52
and 132 ms on a busy machine. After the last two changes, on an idle machine, it took up to 42, 41 and
35 ms. The code and the machine both differ, so the cause of the 132 ms is not established.

## What failed

- A 300 µs EEVDF slice through `sched_setattr`: 41 late refusals against 92 in one pair of runs, and
  85 against 15 in another. A short slice helps only a thread that uses less than its share.
- The descriptor table looked like the cause of seed 21, since a count of connections repeats from
  run to run. The history then showed no new peak at that time.
- The first version never asked an overdue scheduler again, since a connection loses nothing. Seed 40
  of the simulator found the exception: a request that is lost with its connection times out against
  the next one, and the gateway refused forever. Hence the probes.

## What remains

A stall of the gateway's core for more than the slack still makes a refusal late. On the shared
development VM, a thread outside the cluster held one core for 20 to 41 ms several times a minute.
