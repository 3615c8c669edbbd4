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

## The table before the speed work

The build is e4a76537. The hosts took 24% of the mean worker machine's CPU time at load 1.0, and over half of several machines'. In the fault run two gateways and their generators
lost half of theirs and fell seconds behind, so its shares are those of the other ten. No answer was wrong and no admitted one failed, in 2.9 million requests.

| | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Good at load 1.0, in 240-330 s | 99.06% | 100% | |
| Good requests/s at load 1.2 | 3,360 | 3,428 | 1.02 |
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
