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

**What worked: fewer wake-ups.** These landed together, so they have no separate figures: 1 s gateway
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

**What remains.** The late refusals at 3,000 requests/s come in a few bursts, and most refusals there
are `unavailable`: no scheduler or worker answered in time. The run with more of them also had 61 s
of virtual CPU wait against 4 s, which suggests host stalls; that is not confirmed. The 50 ms slices
exceed the hardware model's 5 ms burst. With 5 ms slices the machine was clean at 1,800 requests/s and
refused about 5% at 3,000. The hit ratio's gap to the LRU was not investigated; the 96-block stripes
are the first suspect.
