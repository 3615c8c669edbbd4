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

## HTTP threads that fell behind on 1,000 workers

At 3,000 requests/s nearly all refusals, and all late ones, were for lack of CPU time to parse, although
the HTTP threads were 40 to 52% busy. I recorded 21 s of `cpu-clock` samples on all cores, with
`sched_switch` and `sched_waking` for those threads, and joined each period without a sleep to the history.

| Period | Length | Waiting for a core | Samples in `post_alloc_hook` | Refusals |
| --- | --- | --- | --- | --- |
| 23.9 s | 75 ms | 2 ms | 40 of 74 | 19 |
| 26.8 s | 75 ms | 13 ms | 21 of 62 | 39 |
| Others of 60 and 65 ms | | 6 and 9 ms | Not among the top two symbols | 0 |

No sample was missing in those periods, so the host had not taken the core. The threads were clearing new
pages, which is slow where the host has [taken them back](first-touch.md). My reading: `h2` reads a whole
backlog before any request's task runs, so a burst needs memory that mimalloc has purged, and the faults
lengthen the backlog.

Two changes, measured only together and with [batched chunks](gateway-cpu-and-memory.md): a connection reads
256 KiB and then lets its requests run, and gateways and generators never purge. In the same trace, periods
over 15 ms fell from 141 to 31, and none of the worst twelve exceeded 26 ms. Refusals fell from 78 to 2, neither for CPU time
nor late. The cost is that a gateway's memory stays at its peak.

The limits of 28 ms and of the mean wait stayed. They refused nothing in two runs at 3,000 requests/s or in
the run at 4,500 with default priorities. A request that is older than 28 ms has at most 12 ms for its plan, and a refusal at 40 ms
leaves too little for delivery.

### At 4,500 requests/s

The machine is out of CPU, and priorities only choose who waits. One run each; workers have niceness 10.
The rows after the second also have a change that coalesces the workers' wake-ups.

| Gateways, schedulers, generators | Goodput, of the ceiling | Late refusals | Slowest by the gateway's clock |
| --- | --- | --- | --- |
| -10, 0, 0 (kept) | 100.3% | 161 of 31,523 | 44 ms |
| -10, 0, -10, with 4 HTTP threads | 48.5% | 486 of 44,723 | 183 ms |
| -10, -10, -10 | 76.7% | 0 of 46,667 | 45 ms |
| -10, -5, -5 | 82.0% | 2 of 34,318 | 58 ms |
| -2, -2, -2 | 100.5% | 374 of 32,194 | 122 ms |
| `SCHED_RR` for all three | 85.8% | 8 of 39,822 | 99 ms |

In the first row the delay is the generator's: its lag and upload times rose to 170 and 885 ms in the same
seconds. A trace of a smaller such stall showed one generator on one core for 600 ms, with a third of its time.
Raising the generators ends that, but starves workers, and chunk gaps then cost the goodput. In the second row gaps
passed the 1 s at which requests move, and goodput had not recovered when the run ended.
