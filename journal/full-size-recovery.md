# Where the time goes on 1,000 workers

The question for separate machines: where does a request's time go at full size, and how far is the recovery from four events
from its limit? One machine cannot answer it, since 750 workers already use 83% of 32 cores before any fault, and it has no zones to cut.

## Method

400+600 workers ran on 55 shared virtual machines in three zones: 3 schedulers on 4 cores each, 12 gateways on 8 cores, each beside
its load generator, and 40 machines of 6 cores, each a domain of 10+15 workers. They used TLS, HTTP/2, 1 byte a token,
`model.vocab_size = 10`, a tenth of the caches and emulated link and SSD rates. The network is a user-space tunnel with a round trip of
at least 2 ms, and the links between zones were not capped. Processors differ by up to a factor of 2.

Each build had one run of each kind, the second on the caches of the first. Every generator adds `--prefill 400 --short-run --http2 --shard I/12`.

| Run | Flags | Events |
| --- | --- | --- |
| Load | `--seed 8101 --load 1.0 --warm-up 270s --duration 230s --load-steps 330s:1.1,380s:1.2,410s:2.0,440s:1.0` | |
| Faults | `--seed 8102 --workload hot-prefix --hot-start 60s --hot-end 100s --load 0.9 --retries 2 --warm-up 10s --duration 450s` | A deletion at 118 s. The active scheduler is dead in 138-158 s, a zone is cut off for 30 s from about 190 s, a zone's 325 workers are dead in 273-303 s, and all workers in 368-372 s. |

- A fleet has **recovered** when every later 5 s of arrivals is 97% good. Streams that the next fault interrupts do not count against that.
- Devices' busy shares are the workers' own counters, read every 5 s. Schedulers and gateways were read every second.
- The split of TTFT is from the traces of 1% of the requests, on the gateway's clock, joined with the scheduler's decisions. *Admission* ends when prefill
  is started, and *first step* runs from the last block's arrival to the first token. *Compute* and *SSD* are the plan's tokens and
  blocks at the emulated rates. *Link* is the measured time of the fetches less that SSD time, so it includes their wait for a busy SSD.
  *Queue* is the rest of the prefill's time, and includes waits for blocks that other workers are computing.

## The limits

**Steady state.** `bench` counts a ceiling of 3,428 requests/s for the load run's requests: their uncached tokens, with a perfect LRU cache of the fleet's size, at
400 × 160,000 tokens/s. The median request is a follow-up of 48,000 tokens. It needs 5 ms of compute, 34 ms on one link, one decode step of 23 ms and three round
trips, so 0.07 s. A 200,000-token upload on eight workers needs 172 ms of compute and 143 ms on one link, which can overlap, so the p99 needs about 0.2 s.

**Events.** `cargo run --release -p kvfleet-bench --example recovery_bound` replays the same arrivals on an ideal fleet. That has one prefill queue of up to 2 s and one decode memory for
each side of a fault, notices faults at once, moves blocks in no time, and gives interrupted answers only what new requests leave idle. It does not know later arrivals.
A kill loses the documents of its last second. SSDs would not bind: they read 195 million tokens/s, and the follow-ups need 117 million.

| Event | Flags after those of the run | Good input tokens in each 5 s | Recovered after |
| --- | --- | --- | --- |
| Load 2 ends | | 95, 94, 98, 99.5% | 10 s, or at once if it refuses the longest prompts first (`--drop-longest`) |
| A zone is cut off | `--fault cut-zone --fault-start 190 --fault-end 220 --zone-share 0.325` | 92, 81, 81, 82, 83, 82%; 83% in all | At once when it returns |
| A zone's workers are dead | `--fault kill-zone --fault-start 275 --fault-end 305 --zone-share 0.325` | 85, 77, 77, 79, 79, 80%; 79% in all | At once when they return |
| All workers restart | `--fault kill-all --fault-start 366 --fault-end 370` | 100% | At once. The 23,000 interrupted answers have resumed 8 s after the restart, or after 44 s if the kill loses 12 s of documents (`--unwritten-seconds 12`). |

Real workers must also start and read their records, which took 1.4 s for the last of them, so the limit after a restart is 1.4 s, or the first 5 s interval.

Two models that had not computed these limits checked them, and one ran the tool again. They found no error of arithmetic, but these are not strict bounds:

- The ideal fleet lets interrupted answers wait until the fault ends. With their prefill served at once, the limit while a zone is dead is about 69%, not 79%.
- It keeps each document in a zone that is unrelated to its gateway. The sharded generators keep a session at one gateway, so a fleet that places documents near it can serve 100% during a cut, and the last build beats the 83%.
- Reading the interrupted prompts takes the SSDs' spare rate about 17 s, so those answers cannot all resume within 8 s.
- With an unlimited cache it serves all 3,600 requests/s of the 30 s at load 1.2, which is more than the ceiling of a lasting load.
- The median's 0.07 s omits SSD reads, which 54% of the requests make, and assumes the decode step of a loaded fleet.

## The table before the speed work

The build is e4a76537. The hosts took 24% of the mean worker machine's CPU time at load 1.0, and over half of several machines'. In the fault run two gateways and their generators
lost half of theirs and fell seconds behind, so its shares are those of the other ten. No answer was wrong and no admitted one failed, in 2.9 million requests.

| | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Good at load 1.0, in 240-330 s | 99.06% | 100% | |
| Good requests/s at load 1.2 | 3,360 | 3,600 | 1.07 |
| TTFT at load 1.0, p50 and p99 | 0.22, 0.73 s | 0.07, 0.2 s | 3.2, 3.6 |
| Recovered after load 2 | 40 s | 10 s | 4 |
| Good input tokens while a zone is cut off; recovered after | 70%; 7 s | 83%; 0 s | 84% of the limit |
| Good input tokens while a zone's workers are dead; recovered after | 57%; 7 s | 79%; 1.4 s | 72% of the limit |
| Recovered after all workers restart | 63 s | 1.4 s | 45 |

| TTFT at load 1.0, in ms | Total | Admission | Queue | SSD | Link | Compute | First step |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean of the middle tenth of 2,586 traces | 219 | 21 | 17 | 42 | 52 | 45 | 41 |
| Mean of the slowest 1% | 822 | 58 | 150 | 0 | 28 | 539 | 47 |
| Each part's own p50 | 219 | 15 | 6 | 26 | 21 | 6 | 39 |
| Each part's own p99 | 731 | 129 | 178 | 131 | 338 | 575 | 81 |
| Each part's own p50 in the first 5 s, on an idle fleet | 60 | 11 | 14 | 0 | 0 | 5 | 25 |
| Each part's own p50 in the 30 s after load 2 | 505 | 14 | 52 | 0 | 7 | 6 | 41 |
| Each part's own p50 while a zone's workers are dead | 985 | 18 | 710 | 16 | 48 | 6 | 36 |

The median rises from 0.07 to 0.22 s because 54% of the requests read from SSDs that are half busy, and a decode step takes 23 ms instead of 14. The slowest 1% are uploads
of 126,000 tokens on average, which a pool that is 92% busy splits over 1.9 workers instead of 6.5.

| Phase, in seconds after the restart | Half | 90% | The last |
| --- | --- | --- | --- |
| All workers: the process has started | 0.6 | 0.9 | 1.4 |
| All workers: active at the schedulers | 3 | 4 | 5 |
| All workers: their SSDs are in the index | 26 | 30 | 32 |
| All workers: the stall of 24,288 interrupted answers, from the kill | 15 | 25 | 36 |
| One zone: active at the schedulers | 2 | 3 | 4 |
| One zone: its SSDs are in the index | 5 | 6 | 7 |
| One zone: the stall of 7,844 interrupted answers, from the kill | 6 | 16 | 35 |
| The cut: the stall of 8,725 interrupted answers, from its start | 8 | 24 | 32 |

| Busy share of the mean worker | Prefill compute | Decode memory | Prefill link out | SSD reads, prefill and decode | SSD writes | Waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Load 1.0 | 92% | 71% | 36% | 50, 43% | 74, 68% | Arrivals |
| The 30 s after load 2 | 95% | 77% | 27% | 36, 37% | 49, 72% | Nothing; two machines were degraded |
| A zone is cut off | 97% | 46% | 26% | 26, 21% | 71, 71% | Decode waits for prefill |
| A zone's workers are dead | 96% | 57% | 32% | 42, 34% | 68, 73% | Decode waits for prefill |
| 3 to 18 s after all restart | 98% | 11% | 18% | 6, 4% | 19, 14% | SSDs wait for the schedulers |

At load 1.0 the workers used 57 cores, the gateways 10.5 and the schedulers 3.0, which is 24 ms for a request with the hosts' share included. A decision took 84 us, and 110 to 230 us in overload.

### Why the last were last

- **All workers restart: they waited for others.** A worker hides its SSD until a scheduler has confirmed its deletion log, and that exchange waited in the queue of reports, for 2 to 4 s in
  each direction. That queue stood because 24,000 interrupted answers polled for plans. So for 26 s the index had under half of the 24 million blocks, while `index_complete` was 1. Prefill was fully busy computing
  what the SSDs held, and under 3% of the new requests were good.
- **A zone is lost: more work.** Interrupted answers took the prefill time of the first 10 s, in which 30 to 65% of the input tokens were good.
- **Load 2 ends: more work, and slower machines.** Follow-ups of refused uploads took 25 to 30% of the prefill time, and the hosts of two worker machines took so much that their 50 workers were degraded.
  While load 2 lasted, decode memory was the limit and prefill was not kept busy, so more documents were missing afterwards than need be.
- **Load 1.0: slower machines.** All but 4 of the 9,612 refusals in the first 330 s were a gateway's "no CPU time to parse it", at 0.9 of its 8 cores.

## The table after the speed work

The build is f69007ed, on other machines. Two fixes followed it: turns rotate among tenants, and [an urgent answer keeps its exemption](bugs/review-speed-more-interrupted-answers-miss-deadline.md).
The hosts took 23% of the mean worker machine's CPU time at load 1.0. All twelve gateways count. No answer was wrong and no admitted one failed, in 2.9 million requests.
Each column is one run on different noisy hosts, so small differences mean nothing.

| | 4dbde009, on another day | Before | After | Limit | Aim |
| --- | --- | --- | --- | --- | --- |
| Good at load 1.0 | 99.67% | 99.06% | 99.57% | 100% | 99.9%: missed |
| TTFT at load 1.0, p50 and p99 | 0.21, 0.80 s | 0.22, 0.73 s | 0.23, 0.76 s | 0.07, 0.2 s | No worse: met against 4dbde009 |
| Good requests/s at load 1.2 | 3,489 | 3,360 | 3,491 | 3,600 | |
| Good requests/s at load 2 | 4,299 | 4,087 | 4,014 | | |
| Attempts refused for a late scheduler at load 2 | 6.8% | 10.6% | 4.7% | 0 | |
| Good in the first 10 s after load 2 | 92.4% | 89.5% | 95.1% | 94 to 98% | |
| Recovered after load 2 | Over 60 s | 40 s | 50 s; 20 s without one starved gateway | 10 s | 20 s: missed |
| Good input tokens while a zone is cut off | | 70% | 98% | 100% | 90% of the limit: met |
| Good requests then; recovered after | 80%; 2 s | 76%; 7 s | 98%; 0 s | 100%; 0 s | 5 s: met |
| Good input tokens while a zone's workers are dead | | 57% | 65% | 79%, or about 69% | 90% of the limit: 82% of the first, 94% of the second |
| Good requests then; recovered after | 74%; 2 s | 68%; 7 s | 77%; 12 s | 1.4 s | 5 s: missed |
| Good in the 15 s after all workers restart | 15% | 1.5% | 60% | Over 90% | |
| Recovered after that restart | 35 s | 63 s | 33 s; 23 s but for one interval at 96.9% | 1.4 s | 17 s: missed |
| Decisions/s at the peak of that restart | 15,500 | 12,800 | 7,600 | | |
| A report's mean wait from 2 to 15 s after it | 0.5 to 3.4 s | 2.6 to 3.3 s | 0.08 to 0.10 s; p99 at most 0.5 s | | p99 of 0.1 s: missed |
| Attempts refused for a late scheduler in that time | | 94% | 34% | 0 | 1%: missed |
| A decision at load 1.0, and at load 2 | 68; 120 to 180 us | 85; 169 us | 83, with a median under 40; 86 us | | 35 us: missed |
| The standbys' share of the decisions at load 1.0 | A third | 3% | 4% | 0 | |

| TTFT at load 1.0, in ms | Total | Admission | Queue | SSD | Link | Compute | First step |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean of the middle tenth of 2,694 traces | 223 | 24 | 14 | 48 | 48 | 47 | 42 |
| Mean of the slowest 1% | 938 | 123 | 183 | 14 | 102 | 472 | 43 |
| Each part's own p50 | 222 | 16 | 6 | 24 | 19 | 6 | 40 |
| Each part's own p99 | 771 | 125 | 205 | 125 | 327 | 574 | 88 |
| Each part's own p50 in the 30 s after load 2 | 440 | 15 | 35 | 0 | 2 | 6 | 42 |
| Each part's own p50 while a zone's workers are dead | 764 | 16 | 453 | 18 | 24 | 6 | 38 |

| Phase, in seconds after the restart | Half | 90% | The last |
| --- | --- | --- | --- |
| All workers: the process has started | 0.6 | 1.0 | 1.7 |
| All workers: active at the schedulers | 3 | 4 | 4 |
| All workers: their SSDs are in the index | 6 | 8 | 10 |
| All workers: the stall of 27,503 interrupted answers, from the kill | 21 | 34 | 46 |
| One zone: active at the schedulers | 2 | 3 | 3 |
| One zone: its SSDs are in the index | 3 | 4 | 6 |
| One zone: the stall of 7,069 interrupted answers, from the kill | 8 | 15 | 19 |
| The cut: the stall of 476 interrupted answers, from its start | 2 | 3 | 4 |

| Busy share of the mean worker | Prefill compute | Decode memory | Prefill link out | SSD reads, prefill and decode | SSD writes | Waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Load 1.0 | 93% | 73% | 37% | 51, 44% | 74, 71% | Arrivals |
| Load 2 | 99% | 100% | 38% | 70, 65% | 65, 68% | Nothing |
| The 30 s after load 2 | 99% | 81% | 27% | 41, 39% | 69, 74% | Nothing |
| A zone is cut off | 90% | 60% | 33% | 42, 37% | 68, 65% | Arrivals |
| A zone's workers are dead | 99% | 66% | 34% | 54, 42% | 76, 73% | Decode waits for prefill |
| 3 to 18 s after all restart | 97% | 29% | 30% | 52, 45% | 38, 24% | Decode waits for prefill, and new requests for late plans |

The nodes used 69 cores at load 1.0, or 23 ms for a request. The interrupted answers of the restart now stall for longer, 21 s instead of 15 s at the median, because new requests go first.

A run in between, on 9914ba1f, had gateways and schedulers whose hosts took 20 to 57%. It was 96.9% good at load 1.0, with 2.8% of the streams stalled, nearly all at four gateways. After load 2 it stayed
at 83 to 93% for 60 s. That run showed that [a divided overload was not shed](overload-recovery.md), and that the wide search slowed the decisions in overload. Whether its stalls were only the hosts' was not established;
the last run had 0.2%, three quarters of them at one gateway, and the first 0.01%.

### What each change gained by itself

| Change | Gain | Entry |
| --- | --- | --- |
| Placements earn the plan requests of interrupted answers | About 5 requests for each placement, from 24 to 46 | [resumption-pacing](resumption-pacing.md) |
| New requests go before resumptions, and reports are read by count | 2,690 new requests/s admitted beside a polling backlog, from under 100 | [restart-of-all-workers](restart-of-all-workers.md) |
| The deletion log's rounds bypass the reports | With the two above, the index is whole after 10 s instead of 32 s | The same |
| Documents decode in their gateway's zone | With sticky sessions a cut interrupts 476 answers instead of 8,725. Simulated without them, a fifth fewer | [recovery-policy](recovery-policy.md) |
| A backlog fills no SSD queue or DRAM | 12 points more are good just after a simulated restart | The same |
| Home copies are written early | With full-size caches, 20 s to recover from a simulated restart instead of 120 to 140 s | [demotion-headroom](demotion-headroom.md) |
| Prefill stays busy in an overload of decode memory | 95 to 97% of the tokens are good in the next 30 s, from 92% | [overload-recovery](overload-recovery.md) |
| A planner that is behind widens fewer searches | 85% fewer wide searches in overload | [decision-time](decision-time.md) |
| A pause of a gateway is no overload | 100% good with pauses, from 97 to 98% | [gateway-pauses](gateway-pauses.md) |

### Fault seeds

Of the new seeds 32000000 to 32009999, 10 fail on 43dae549 and 7 on 4dbde009, so the aim of no more failures is missed. One more timed out beside other load, and passes alone.

| Failure | Both builds | Only 43dae549 | Only 4dbde009 |
| --- | --- | --- | --- |
| Too few complete after healing | 32000719, 32000825 | 32002865, 32007819 | |
| No arrival is scored after healing | 32002937, 32008370 | | |
| An answer fails after healing | | | 32008716 |
| A refusal just below a rate limit | 32006767 | 32009985 | 32008321 |
| [An outcome after the deadline](bugs/paused-worker-extends-deadline.md) | | 32000545, 32005255 | |

Only the last row was traced.

## What stands in the way

- **The restart.** For its first 10 s the schedulers apply 24 million blocks of snapshots on their decision threads, on machines that are 75% busy. Plans then miss the 30 ms in which a request without credit must be
  admitted or refused, so 34% of the attempts get `unavailable`, and 3,000 hedges a second add to the load. Applying snapshots on the relay's thread is the next step. From 13 s on the limit is prefill, which is 96% busy with the interrupted answers and the documents that DRAM lost.
- **A dead zone.** Prefill is 99% busy, and the interrupted answers need 11 s of it. More new requests can be good only if those answers stall for longer. After the zone's return, the follow-ups of refused uploads are uncached.
- **The end of load 2.** Both resources are now full throughout, and prefill stays 99% busy afterwards, so what is left is which documents were refused. Eleven gateways had recovered after 20 s. The host of the twelfth then took 52% of its CPU time, and it was 50% good.
- **99.9% at load 1.0.** Of 270,000 requests, 596 were refused for a late or busy scheduler, in a few bursts, and 517 stalled. Only 38 were a gateway's own refusals, against 2,507 before. The first run had no such bursts. Either this
  scheduler's host paused, or waiting for a noisy scheduler turns its pauses into refusals once the credit is spent. That was not traced, and should be tried first.
- **The median TTFT** is three times its limit. Half of it is SSD and link time, which follows from the short run's small DRAM and from SSDs that are half busy.
- **A decision's time** and **a request's CPU time** are in [decision-time](decision-time.md) and [request-cpu-time](request-cpu-time.md): cold caches, and 130 messages for each request.
