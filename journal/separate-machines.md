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
