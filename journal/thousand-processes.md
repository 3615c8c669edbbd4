# 1,000 worker processes on one machine

**Problem.** The first full-size run at 3,000 requests/s was 37% good. 160+240 workers at 1,200
requests/s already took 25 of 32 cores (AMD EPYC VM).

**Diagnosis.** Worker profiles were flat, with no function above 4%. CPU time followed wake-ups: 70 to
100 us each, because a process that runs for a moment among a thousand finds cold caches, and waking
an idle virtual CPU is expensive. Tracing `tcp_probe` and `epoll_wait` gave about 350 wake-ups/s for
each worker. A request moves its document 2.4 times, in about 30 slices of 5 ms over 6 fetch streams,
most on new connections. Gateway heartbeats alone woke a decode worker 80 times a second.

**What did little.** 400+600 at load 0.4, one 5 s sample each, in worker cores:

| Change | Cores |
| --- | --- |
| none | 14.0 |
| fat LTO, one codegen unit, static link (three times the build time) | 12.8 |
| that, with the heap on huge pages (5.6 GB more memory) | 12.9 |
| mimalloc | 13.9 |
| `SCHED_BATCH` for every process | 13.3 |
| 50 ms slices and 8,192-token chunks | 12.7 |
| 3 gateways instead of 8 | 12.0 |

Making a wake-up cheaper gained under 10%, so the build settings stayed. Fixed costs hid the effect of
slices at this load.

**What worked: fewer wake-ups.** These were made together, so they have no separate figures: 1 s gateway
heartbeats, no timers for quiet decode steps and prefill chunks, one wake-up for each fetch at the
holder, batched reads in schedulers and gateways, and HTTP/2 (`load-generator.md`). With 100 ms
reports, 96-block stripes, 50 ms slices and 8,192-token chunks, 3,000 requests/s then fit in 28 cores.
I had predicted 39 from the costs at low load; batches grow as the machine fills, so the cost of a
request falls.

**Priorities.** At that point gateways refused requests because they were preempted. Refusals among
about 14,500 ended requests, one run each:

| Workers run with | Refused |
| --- | --- |
| the default policy | 937 |
| `SCHED_BATCH` | 395 |
| `SCHED_BATCH` and niceness 10 (chosen, from 200 processes) | 16 |
| their own 16 cores | 796 |
| the chosen policy, but 5 ms slices | 682 (1 core idle) |
| the chosen policy, 8 one-thread gateways instead of 6 with two | 163 |

Small clusters keep the default priority, because other programs would starve their workers.

**Result.** Five minutes at 3,000 requests/s, one run each, in about 27 cores:

| Workload | Good | p99 TTFT | Refusals | Of them after 50 ms | Hit ratio, and the LRU's |
| --- | --- | --- | --- | --- | --- |
| `rated` | 99.96% | 1.03 s | 336 | 183 | 67.0%, 69.6% |
| `hot-prefix` | 99.99% | 0.91 s | 57 | 16 | 70.6%, 74.3% |

At 4,500 requests/s for 25 s, goodput held at 97.4% of the ceiling, but 4,643 of about 39,000 refusals
were late (p99 176 ms).

**What remained.** The late refusals at 3,000 requests/s come in a few bursts, and most refusals there
are `unavailable`: no scheduler or worker answered in time. The run with more of them also had 61 s
of virtual CPU wait against 4 s, which suggests host stalls; that is not confirmed. The 50 ms slices
exceed the hardware model's 5 ms burst. With 5 ms slices the machine was clean at 1,800 requests/s and
refused about 5% at 3,000. The hit ratio's gap to the LRU was not investigated; the 96-block stripes
are the first suspect.

## Second round: 5 ms slices and no overrides

**Problem.** The result above needed five overrides, and one broke the model's burst rule.

**Counting.** I traced the workers' system calls and grouped them by what one wake-up did (80+120
workers, 600 requests/s, defaults). A request cost the workers 7.7 ms: 65 wake-ups, 75 sends, 63 reads,
40 timer changes and 7 new connections. No pattern exceeded 5%, and half of the time was user code
that ran from cold caches. The ticks at 50 ms made 20 report sends for each request. The trace also
showed waste that the profile hid:

- The welcome of each new fetch connection left in its own packet, although it was meant to share one
  with the first reply: reading a request began with a flush.
- Copies to home workers wait for the whole prefill, and got a `Pending` every 70 to 120 ms.
- The earlier probes were too short to read the SSD. With reads, the blocking threads took 0.7 ms of
  each request.

**Changes.** The measurement machines were shared and each full-size run took minutes, so changes
were made in three groups. Only the figures that name one change are that change's own.

| Group | Changes | Workers' CPU |
| --- | --- | --- |
| 1 | Reports every 100 ms, and 200 ms to standbys; the welcome with the first reply; small SSD reads inline with `RWF_NOWAIT`; timers on one 1 ms grid for all processes; block keys as byte strings; no address randomization | 7.3 to 6.3 ms for each offered request at 100+150 on 8 cores, while good requests rose from 86% to 96%. The inline reads took the blocking threads from 0.71 to 0.23 ms. |
| 2 | Deferred reads (`SO_RCVLOWAT`) for handoffs and copies, stored as one extent; `Pending` every 500 ms for copies; no tick for background streams alone | 400+600, three runs each: decode 10.8 to 9.6-10.0 cores, prefill unchanged at 8.8. Deferred reads alone showed no gain in one overloaded run at 100+150. |
| 3 | 48-block stripes from 500 workers; verification in batches; paced scrapes; no BBR on loopback clients | 18.4 to 17.0 cores. Longer stripes cost 0.3 points of hit ratio in 30 s and probably most of the 1.0 points in five minutes. |

A deferred read keeps the burst rule: the holder still paces 5 ms slices onto the socket, and only the
reader's wake-up moves. It is limited to streams whose throughput is not measured and that no other
request waits for, and it ends at the first tick without a new block, so that failure detection holds.

**Making a wake-up cheaper.**

| Change | Workers' CPU | Kept |
| --- | --- | --- |
| No address randomization, four pairs at 80+120 | -6%, -13%, -12%, +4% (the gateways of that run were 18% slower too) | From 500 local workers. Branch predictors are indexed by virtual address, which is my explanation; the machine has no performance counters to confirm it. |
| Code on huge pages (2 MiB segments, `MADV_COLLAPSE`) | -2.5% | No: within the noise, and needs a linker flag |
| Heap on huge pages | -4.5% | No: 8 GB more memory |
| Each worker pinned to one core | -6.5% | No: a worker cannot leave a core that a gateway occupies |
| Fat LTO, one codegen unit, three pairs at 400+600 | -4% | No: the build takes three times as long |

The middle three were measured in one run, each on a fifth of the workers. Giving workers 21 cores of
their own did not lower their CPU time and left the other 11 too full: 8% were refused. Niceness 2
instead of 10, with schedulers at -10, starved the generators (p99 lag over 120 ms). Four other
full-size variants ran while the host withheld 150 to 530 s of CPU time and showed nothing.

**Not built.**

- Kernel pacing (`SO_MAX_PACING_RATE`) would remove the holder's timer for each slice. As I know the
  kernel, TCP sends its first ten segments unpaced and sizes bursts up to 64 KiB at loopback round
  trips, which is 47 ms of this link. Keeping the 5 ms rule would have depended on those internals.
- A connection for every pair of workers is about a million connections and 8 GB of sockets.
- Unix sockets would speed up only the benchmark, and would evade packet filters.

**Gateway count.** Each gateway adds 6,000 token messages a second. At 4,500 requests/s, one run each,
goodput was 99.7% of the ceiling with 4 gateways, 79% with 6, and 37% with 8 (with 158 s of host wait).

**What bounds it.** CPU. The model's rules leave about 55 sends and 50 wake-ups for each request, at
about 110 us of worker time for each wake-up. At 3,000 requests/s 5 cores are idle. At 4,500 under 2
are, so bursts queue for longer than 50 ms in gateways and in the generators that time the refusals.

**Result.** Four of five five-minute runs at 3,000 requests/s were 99.97% good or better, with a p99 TTFT
near 0.6 s. The fifth, the only `rated` run of the last commit, was 98.64% good with 341 s of host wait
against 10 to 88 s. Three quarters of its refusals came from gateways without CPU time to parse, and its
generators lagged 93 ms at p99, so the host is the likely cause; a regression in the four later commits
is not excluded. A repeat on another machine was worse: 79% good in 28.6 cores, with 44 s of host wait,
mostly through gaps between chunks. No run was free of late refusals. The fleet now takes the 27 cores
that it took with the overrides, so these changes bought the model's rules and a lower p99, not headroom.

**Next.** Each of a gateway's two HTTP threads is more than half busy with 4 gateways, and most refusals
at 3,000 requests/s start there; three threads were not tried. The generator could remember the prefix
hashes of documents (SHA-256 is 17% of it) if sessions stayed in one process.

**A check for that regression.** `65f9648` and `7ef1d63` alternately, 25 s after 15 s of warm-up, seed 61:

| | Good | Cores | Host wait |
| --- | --- | --- | --- |
| `65f9648` | 97.31, 99.99, 97.27% | 26.7, 26.5, 26.6 | 88, 10, 81 s |
| `7ef1d63` | 97.75, 99.99, 93.70% | 26.6, 27.0, 26.4 | 25, 21, 126 s |

Both take the same CPU time, and both miss when the host withholds it. These short runs show no
regression, but vary too much to exclude a small one.

## Third round: headroom

**Counting.** At 200+300 and 1,500 requests/s, a request caused 55 worker wake-ups, and 35 of them came
within 5 ms of the same worker's previous one. A wake-up that only set the timer cost 46 us under the trace.
I expected merging them to save a quarter of the workers' CPU time.

**Method.** Whole runs differ by more than these effects, so variants ran side by side in one fleet, chosen
by the worker's index, and I compared `schedstat`. Each figure is from one such run, with 100 to 250
workers for each variant.

| Variant | Wake-ups/s | CPU |
| --- | --- | --- |
| Timers on a 1 ms grid | 154 | |
| Sockets are not polled while the timer is within 5 ms | 139 | -2.5% |
| Timers on a 5 ms grid | 136 | -3.5% |
| Both | 123 | -7.7% |
| Both, and a sleep to the next grid point after every wake-up | 157 | -3.7% |

The guess was wrong: a merged wake-up still runs each event's own code and data from cold caches. The last
variant mostly woke up to nothing. `worker.wake_interval` is the fourth, limited to 4 ms: a slice takes
4.8 ms of the link, so on a 5 ms grid two would at times leave together. It delays admission, so it is on
only in a local fleet of 500 or more.

A second run varied four factors independently:

| Factor | CPU | Kept |
| --- | --- | --- |
| The grid and the unpolled sockets | -6.9% | Yes |
| Heap in huge pages | -5.5% | Yes, where the machine has the memory: a worker takes 14 MB instead of 6 |
| A LIFO cache of small blocks in front of mimalloc | -3.0% | No: an allocator of our own |
| Each worker pinned to one core | -3.0% | No: 20% more time in run queues |

One codegen unit, and `opt-level = "s"` with fat LTO (45% less code), were each within 1% of the default build.
So the size of the code is not the cost. The gateway's and the generator's changes are in
`gateway-cpu-and-memory.md`, `load-generator.md` and `late-refusals.md`.

**Without enough cores.** On 24 cores, 52% of requests were good. Workers wait for a core for longer than
`requests.worker_timeout`, gateways take them for failed, and the moved requests add load. No answer
was wrong and none was lost. Priorities do not help. At 200+300, with workers at niceness 10 unless noted:

| Load | Variant | Result |
| --- | --- | --- |
| 1,500/s on 12 cores | Default | 60% good |
| | Workers under `SCHED_IDLE` | 15% |
| | Schedulers and generators at -10 | 37% |
| 2,250/s on 15 cores, two runs each | Default | 0 and 13 late refusals |
| | Workers at 5; schedulers and generators at -5 | 0 and 283 |
| | Workers at 0; schedulers and generators at -10 | 136 and 329 |

**Not built.** New fetch connections, five for each request, are about an eighth of the workers' time in system
calls alone. Placing a chain's homes and readers within groups of 64 workers would let pooled
connections serve them, but would narrow the scheduler's choice to gain only on a shared machine.

**Result.** `0663662` and `dd58f6c` alternately at full size, 20 s after 20 s of warm-up, seeds 91 to 93:

| | Cores | Good | Late refusals | Host wait |
| --- | --- | --- | --- | --- |
| Before | 26.5, 27.6, 27.2 | 99.59, 99.52, 99.93% | 103, 85, 15 | 27, 52, 32 s |
| After | 25.3, 24.5, 24.9 | 99.81, 100.00, 99.99% | 0, 0, 0 | 42, 4, 57 s |

That is 8% less CPU time. The workers' part fell by 6%, half of what the side-by-side runs predicted; with more
idle cores, I suppose, fewer events share a wake-up. Six of eight five-minute runs met 99.9%. Both misses were
`hot-prefix` with over 200 s of host wait, and mostly refusals; I did not trace them.

## Detailed rules at 6cdf2c10

When `up`, `bench` or `chaos` starts 60 or more workers, it runs them at niceness 10 under
`SCHED_BATCH`, and gateways default to 4 HTTP threads.
