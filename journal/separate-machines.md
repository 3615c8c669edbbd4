# 1,000 workers on separate machines

All runs: 400+600 workers, TLS, 3,000 requests/s, virtual machines whose network is a user-space
tunnel (2 ms idle, 5 to 13 ms under load). One run for each row.

## Getting to the rate

| Change | Refused without faults |
| --- | --- |
| 20 worker machines of 4 cores, schedulers among them | 74%; every machine was out of CPU, half of it in the tunnel |
| 25 worker machines of 8 cores, separate schedulers, HTTP/2, fewer wake-ups | 28% on one generator, 61% on one gateway |
| Hedge and reservation timeouts from measured round trips | 29% on that gateway; its hedges fell from 6,835 to 17, and failed reservations from 8,229 to 220 |
| Each generator on its gateway's machine, 14 gateways | 5.5% |
| 40 worker machines, 50 ms slices, 64-block stripes, 1,024 idle connections | 0.03% (`hot-prefix`) |

Admission needs two round trips within 40 ms. With a fixed 15 ms timeout, the gateway abandoned
reservations that were about to be accepted, and each retry added packets. The timeouts now follow
a smoothed round trip, and a retry starts only if two more fit. The last two rows change the test
setup, not the product: they take 1 GB/s of uploads and most TLS handshakes out of the tunnel.

A wrong guess: `top -H` showed the scheduler's main thread at 89%. That row was the process total.

## Faults

Two runs of eight faults gave 98.0% and 98.7% completed, with no wrong answer, lost outcome or leak.
They showed three problems.

**Returning workers drew every request.** Half of the arrivals in the second after 25 workers
resumed were refused. The decode candidates were the three least loaded workers and the holders, so
all handoffs queued on the 15 empty workers' links until the predicted TTFT missed. Two random
candidates now join the list. In the simulator (160+240, ten workers paused for 8 s), refusals went
from 262 to 0 and the busiest link from 100% to 69%. At 40+60, p99 TTFT at load 1.0 went from 637 to
634 ms, and goodput at load 1.5 from 97.3% to 97.0% of the ceiling.

**A cut-off gateway refused late.** It replanned 2,000 streams twice a second, each with a list of
950 lost workers. Spreading those retries over 3 ms for each lost worker beyond 100 took its late
refusals from 417 to 208. Other gateways had 239 in the first run and 2 in the second, which that
change does not explain.

**The rest came at healing,** going by the earliest examples, when that gateway opened 950 TLS
connections at once on the thread that also decides admissions.

## With those fixes

Two more runs had the same eight faults, 5 ms slices and 48-block stripes. Both include dial pacing,
the random decode candidates, fewer wake-ups and the changes of [late-refusals.md](late-refusals.md),
so those have no separate figures here. The second adds admission on a plan and the shorter wait.

| | Before | Refuse at 40 ms | Admit on a plan, refuse at 30 ms |
| --- | --- | --- | --- |
| Completed | 98.7% | 99.42% | 99.75% |
| Good in the 10 s after 25 workers return | 93 to 95% | 99.0 to 99.5% | 99.6 to 99.99% |
| Good from 10 s after healing | 99.94% | 99.82% | 99.99% |
| Late refusals; slowest | 210; 279 ms | 27 of 4,475; 76 ms | 0 of 1,945; 48.7 ms |
| At 4,500 requests/s: late refusals; slowest | 0; 47 ms | 14; 62 ms | 0; 33 ms |

In the middle run, the gateway that was split off had no late refusal. Of the 27, 25 were on two
machines, at times unrelated to a fault, and 26 were the timer's: 41 to 52 ms by the gateway's clock,
and up to 33 ms more at the client. They were requests that had no reason to be refused but a slow
round trip, which suggested admitting them. The last run is one sample with 1.3 ms to spare, so a
noisier host can still make a refusal late.

## With credit, health and the playout buffer

Generators now have their own machines, one for each gateway. A machine's tunnel carries about 40 MB/s,
and 200 requests/s of token ids are 70 MB/s, so the first run uploaded for 11 s and completed a third. All runs
below use `model.vocab_size = 10`, which makes a token two bytes of JSON. The gateways then parse a third of
the usual bytes. Other settings: 1 byte a token, a tenth of the caches, a stream interval of 100 ms.

### One degraded machine of eight

80+120 workers, load 0.7, 60 s each, good from 2 s after the start:

| | Before, at load 0.8 | Credit and health (30 s) | With the playout buffer |
| --- | --- | --- | --- |
| Link capped to 20 Mbit/s | 76% | 100% | 100% |
| Cut off from other workers | 84% | 99.99% | 100% |
| 5% loss | 94 to 97% | 99.27% | 99.98% |
| 1% loss everywhere | | 91.0% | 94.1% |

No admitted request failed. With loss everywhere, two of the three generators saw 99.97%. The third had about
1,450 long gaps, which is the number of its open streams. They share one HTTP/2 connection, so my reading is one
retransmission timeout between gateway and client, which no buffer in the gateway can cover. It was not traced.

### 1,000 workers on 73 machines

Three runs of five minutes at 3,000 requests/s, back to back:

| Run | Good | Without one generator | Its host's steal time | p99 TTFT of completed | Late refusals |
| --- | --- | --- | --- | --- | --- |
| 1 | 99.87% | 99.995% | 28% in the first 40 s | 0.55 s | 8 |
| 2 | 93.74% | 99.998% | 39% | 0.58 s | 0 |
| 3 | 93.47% | 99.97% | 40% | 0.48 s | 0 |

The uploads of that generator fell behind until the gateway timed them out, so in runs 2 and 3 the fleet got
about 2,810 requests/s. No admitted request failed, 0.7% were admitted on credit in run 1, and workers opened no
connection in any run.

The late refusals came from one gateway at a third of its CPU. The slowest took 162 ms at the client and 30 ms by the
gateway's clock: the host had stopped the machine, kernel included, and then delivered a burst that the HTTP threads shed.
With credit they now shed only a queue that has stood for 50 ms. On two saturated cores that changes nothing measurable
(65 to 236 late refusals in five runs, against 54 to 247).

With one machine's link capped, 99.999% were good, and with one cut off from the other workers 99.54%, both from the 14
healthy generators. All 743 misses of the second were long gaps at a single generator.

### A worker that nobody can dial

With a wrong `--advertise`, gateways exclude the worker from every plan, also as a source. So no fetch from it failed,
health saw nothing, and it kept getting homes. A scheduler now suspends a worker that every plan request has excluded for
2 s. In the simulator, with three such workers of 20, the hit ratio went from 0.606 to 0.685; with three dead ones it is 0.686.

## Capped links, one worker on each of 100 machines

40+60 workers at 18 bytes a token, with TLS and an MTU of 9,000. One run for each row.

| Build | Links | Warm-up; SSD rate | Load | Good |
| --- | --- | --- | --- | --- |
| 648d9f2 | 100 Mbit/s | 60 s; the real disk's | 1.0 | 100% |
| 648d9f2 | 100 Mbit/s, 1% loss | 30 s; the real disk's | 1.0 | 99.98% |
| 648d9f2 | 100 Mbit/s, five machines cut off | 30 s; the real disk's | 0.9 | 99.86% |
| 648d9f2 | 50 Mbit/s | 40 s; the real disk's | 1.0 | 100% |
| 648d9f2 | 50 Mbit/s | 270 s; emulated | 1.05 | 89.4% |
| 754934e | 50 Mbit/s | 270 s; emulated | 1.05 | 98.4% |
| 01f0057 | 50 Mbit/s | 340 s at load 1.0; emulated | 1.05 | 99.87% |
| 65b9c36 | 50 Mbit/s | 270 s; emulated | 0.5 | 27.0% |

The short warm-ups flattered the first build. In steady state, health degraded healthy prefill workers, and with local homes
each degradation cost whole documents. 754934e sizes probes in link time (link-scheduling.md). The last build also keeps SSD
reads in their booked order and demotes earlier after a burst (priced-homes.md). It had a lighter warm-up, so the last step is
not all theirs.

### Three runs, alternating with the release

1ab23a5 with seeds 9301 to 9303. Each run warmed up for 270 s at load 1.0 on 50 Mbit/s, and then went through these rows in
order. The simulator ran the same seeds and steps with `--short-run` and no report delay.

| Links | Load | Seconds | Good | Simulated |
| --- | --- | --- | --- | --- |
| 50 Mbit/s | 1.0 | 45 | 99.95, 99.90, 99.97% | 100, 99.99, 99.99% |
| 50 Mbit/s | 1.05 | 45 | 99.69, 99.68, 99.82% | 99.99, 99.96, 99.96% |
| 50 Mbit/s | 1.1 | 45 | 98.26, 98.52, 98.77% | 99.54, 99.47, 99.72% |
| 100 Mbit/s | 1.0 | 42 | 99.99, 99.99, 100% | |
| 100 Mbit/s, 1% loss | 1.0 | 48 | 99.90, 99.94, 99.98% | |
| 100 Mbit/s, 2+3 machines cut off | 0.9 | 55 | 99.94, 99.85, 99.91% | |

By interpolation, capacity on 50 Mbit/s is load 1.07 to 1.09. The simulator's is above 1.10, and the prefill ceiling is 1.15.
At load 1.0, 99.2 to 99.9% of the prompts over 150,000 tokens were good, and the first run sent 0.80 bytes for each prompt byte.

65b9c36 ran between them, with `hardware.link_rate` at 95% of the cap. Its first run was 49.3, 41.4, 33.7 and 34.9% good at loads
0.5, 0.6, 0.7 and 0.8. Its second was 99.0, 97.7, 75.4 and 53.3% good at loads 0.1, 0.2, 0.3 and 0.5. That is far below the
capacity of 0.77 that its own simulator gives, and we did not trace why.
