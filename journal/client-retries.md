# Clients that retry

## Problem

Our load generators never retried, and real clients do. With an outside client that did, a 10 s outage of the schedulers at load 1 left
only 51 to 80% of the requests good for the next 100 s. None of our runs could show that.

## Design

- The rules are from the source of the OpenAI Python SDK 3.79.0. That version obeys a `retry-after-ms` of up to 120 s, and
  does not retry at all after a longer one.
- `RetryPolicy` is in the benchmark crate, where the load generator and the simulator share it. The completion client still never retries.
- A retry is a new request to the cluster, with a new deadline, whereas a resume continues an old one. A record therefore divides its
  attempts into calls, and the checker judges each call. Judging only the last would hide a late refusal that was retried. Judging them as
  one would report a refusal after admission whenever an admitted call fails and its retry is refused.

## Baseline

All three schedulers are dead from 15 to 25 s. Seed 1, one run each, at `opt-level = 2`:

```sh
flags="--warm-up 0s --duration 125s --fault 15s:kill:schedulers:10s --retries 40"
kvfleet simulate --prefill 12 --gateways 3 --short-run --real-payloads=false $flags
kvfleet simulate --prefill 400 --gateways 8 --short-run $flags   # 17 minutes on one thread, 3.7 GB
kvfleet chaos --prefill 12 --load 1 $flags
```

"Every 100 ms" is `--retries 400 --retry-interval 100ms`. The good shares are those of new arrivals.

| Run | Retries | Good from 10 s after the outage | At 40 to 50 s | At 80 to 90 s | At 110 to 120 s | Attempts a request | Completed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Simulated, 12+18 | 0 | 98.96% | | | | 1 | 90.46% |
| | 2 | 98.03% | 94.8% | 99.3% | 100% | 1.21 | 91.18% |
| | 40 | 87.84% | 79.3% | 90.0% | 99.8% | 3.26 | 99.81% |
| | Every 100 ms | 83.62% | 76.8% | 82.8% | 91.5% | 21.00 | 99.91% |
| Simulated, 400+600 | 40 | 88.53% | 78.0% | 88.8% | 100% | 3.41 | 99.66% |
| Real, 12+18 | 0 | 98.96% | | | | 1 | 90.30% |
| | 40 | 87.34% | 77.7% | 87.1% | 99.8% | 3.36 | 99.82% |
| | Every 100 ms | 36.65% | 17.5% | 38.8% | 73.4% | 7.45 | 100% |

With 40 retries, new arrivals are under 97% good for about 75 s after the outage, at either size, and the simulator agrees with the
processes. That is the time in which a fleet with a ceiling of 103 requests/s and 90 offered can absorb 900 more. So little
capacity is lost: the refusals fall on new arrivals as well as on the backlog. `over_fair_share` is 93% of the refusals at 12+18, apart
from those of the outage itself. The report's backlog time of 25 s is only how long 40 retries last.

The real runs had 3 cores of a busy machine for 36 nodes and the generator. With 40 retries, 37 of 26,555 refusals took over 50 ms, and
with the fixed interval 188 of 72,390. That last run was short of CPU, with a median generator lag of 60 ms, so it is no baseline for
admission. Both need repeating on idle cores. The other runs broke no promise.

## Draining through spare capacity

- `Precedence` orders new requests. Only first attempts count as demand. A later precedence is admitted up to its own limit on the
  pressure that shedding already measures, and that limit falls to 0 as first attempts overload the resource.
- The scheduler books each shed request in a calendar of 59 seconds of spare capacity. A gateway without schedulers has only the outage's age.
- A gateway fingerprints the refused prompts of clients without the header. It refuses an early repeat by itself for 20 ms after the
  scheduler has shed that tenant and priority.

`benchmarks/recovery.py outage outage-no-header --simulate --seeds 1 2 3`, on 12+18. These are the tuning seeds. Spare capacity allows
the backlog to end after 68, 73 and 67 s.

| Pressure limit | New arrivals good | Backlog, s | Attempts | Good without the header |
| --- | --- | --- | --- | --- |
| 0.5 (seed 1) | 99.2% | 137 | 1.43 | 98.9% |
| 0.7 | 98.8 to 99.3% | 126, 130, 98 | 1.37 to 1.41 | |
| 1.0 | 98.5 to 99.1% | 101, 117, 77 | 1.35 | 96.2 to 97.6% |
| 1.4 (chosen) | 98.2 to 98.8% | 74, 92, 64 | 1.29 | 95.2 to 97.3% |
| 1.4, falling with any excess demand | 99.0 to 99.2% | 137, 141, 126 | 1.38 to 1.46 | |

The first four rows precede the rule that the limit falls in overload. With both, seed 1 took 131 s. A trace of the decisions showed why: follow-ups
had computed the backlog's prompts, so its retries were 95% cached. They were still refused for a minute because first attempts overloaded prefill,
while 20 to 60% of the decode memory was free. Afterwards decode memory was the limit.

| Change | Backlog, s | Attempts | `zone-relief-retries` good |
| --- | --- | --- | --- |
| A retry under a quarter of the mean prefill cost keeps its limit in overload (chosen) | 76, 88, 58 | 1.22 to 1.26 | 98.9, 99.2, 100% |
| A retry under 20 ms of prefill ignores the queue. Dropped: any client can send the header, and so escape its tenant's share | 72, 85, 58 | 1.18 to 1.21 | |
| The first, with a limit of 1.1 for queues | 81, 95, 66 | 1.27 to 1.28 | 100% |
| The first, with a limit of 1.2 (chosen) | 76, 93, 64 | 1.25 to 1.28 | 99.9, 100, 100% |

**The dip of a short run.** From 10 to 25 s after the outage, only 95% are good. Retries were the wrong guess: it is 94.8% without any. The follow-ups
of refused uploads are uncached, and a short run sends them within 12 s instead of 120. In those 15 s of seed 1, first attempts ask for 231 s of prefill,
and the pool has 180. Refusing only the most expensive ones would still refuse 3.2%. With full think times and the outage at 300 s,
seeds 101 to 103 are 100, 100 and 99.4% good in that window.

**At 400+600**, one simulation of seed 101 was cut to 55 s, so it scores only that dip: 95.4% good. All 30,024 requests of the backlog completed, at 1.63 attempts
for each request of those 55 s. The full runs are one each, with `benchmarks/recovery.py SCENARIO --simulate --prefill 400 --seeds 101` on `db98ded7`:

| Scenario | Result |
| --- | --- |
| `outage` | 99.06% of new arrivals are good, and 94.3% in the dip. The backlog ends in 83 s against a bound of 70, at 1.24 attempts |
| `zone` | 95% of two thirds of the ceiling, and 94% after the return. No answer with a live gateway fails. The p99 stall is 14.7 s, as is its bound |
| `zone-retries` | 94% and 92%. The p99 stall is 15.0 s. The longest is 119.5 s, and was not traced |
| `zone-relief-retries` | 100% of new arrivals are good |
| `pause` | All 30,047 requests around it complete |
| `deadlines` | 79 of 20,718 admitted requests miss, and 90.4% of the feasible ones are admitted |
| `overload` | The slowest refusal takes 14 ms |

**Real processes.** Twelve clusters side by side on 32 cores had only 50 to 59% good arrivals, and at load 2 refusals of up to 142 ms. That was the host:
three clusters on the same machine agree with the simulator. [The measurements](measurements.md#recovery-and-deadlines) have those runs.
A `chaos` run with gateway faults had been 98.53% good after healing on a busy machine. Its schedule was not kept. Three idle runs of the `gateways` scenario are 100% good.

## Retries between tenants

Retries were no demand, so a tenant that sent mostly retries looked light. It took the memory reserve, and another tenant's first attempts were refused in 13 to 15
of 32 cases. That tenant's own retries waited 45 s behind the backlog.

| Option | Verdict |
| --- | --- |
| Every retry leaves the reserve | Not built. The reserve is up to 10% of the memory and the spare capacity at rated load is 13%, so a backlog of several tenants would hardly drain |
| Retries count in the one table of demand | Not built: they would shed first attempts again |
| A second table with all attempts, which judges only retries (chosen) | The reserve and the promotion of a light tenant's retries apply unchanged, and one tenant sees no difference |

## Fault seeds

A quarter of the seeds retry: twice, 40 times, or 40 times at 100 ms. Seeds 0 to 399 passed, on a build that also had the
changes below. Seed 70 had missed the recovery check in an earlier trial with 40 forced retries, and was not traced.

## Stalls and the first-token budget

A scheduler cannot see how long a plan request waited for its own stall. With stalls of 70 ms and load 3, 99.0 to 99.4% of the admitted
requests were good on four seeds, and most others were late by under 0.15 s. A gateway now takes its longest recent wait out of the budget,
which gives 99.5 to 99.7%.

## Short deadlines

1. A request's required length is the one that 10% of the answers exceed, once 32 have ended. Resumed requests keep their certain length.
   Admission refuses if it does not fit, unless the decode worker is idle, and later requests yield to it.
2. Slack and lendable time use the first-token limit at the predicted step time. With the idle one, overtaking caused misses.
3. A deadline within 15 TTFT targets holds against other tenants, and against interrupted answers that can wait. After a tenant within its
   share has yielded, other tenants' requests that need a batch under half full are refused for one target.

| `benchmarks/recovery.py`, 12+18 | Without, seed 1 | With, simulated | With, real, seeds 101 to 103 |
| --- | --- | --- | --- |
| `deadlines`: admitted that miss | 1 of 607 | 5 of 1,874 | 2 of 1,822 |
| `deadlines`: feasible that are admitted | 88.3% | 89.8 to 90.5% | 87.0 to 89.9% |
| `deadlines-peak`: admitted that miss | 13 of 990 | 19 of 3,047 | |
| `deadlines-natural`: admitted that miss | 735 of 1,500 | 39 of 455 | 107 of 1,260 |

The last two columns count the gateway's 25 ms delivery margin in what is feasible; without it, an idle fleet admits 96.5%. A margin of one step
left 1 miss in 2,862 at load 1, but admitted 3 points fewer. Ranking decode workers by their deadline limit gained nothing.

The required length was exceeded by 10.1, 9.9 and 11.4% of exponential, Pareto and uniform answers, but by 26.5% of bimodal ones. In
`OutputLengths`, a bucket without ends contradicts its prior, is discounted, and so returns to the prior. Not discounting it gave 4.2%.

**Calibration.** With exponential lengths of mean 100 at load 1, the shortest admitted timeout is about 3.2 s. If that one misses with a chance of 10%,
log-uniform timeouts from there to 10 s miss with 2.85%. On seeds 101 to 103, after 20 s of warm-up, 66 of 2,376 did, or 2.78%. Idle workers took 8 shorter ones, and 2 of
those missed. The 8% in the table include the first seconds, in which no length is known.

## Detailed rules at 6cdf2c10

A retry is admitted while queues are short, decode memory is free and no interrupted answer waits. Otherwise it gets `over_fair_share`.
While first attempts overload prefill, only a mostly cached one may join a queue.
It ranks as a first attempt while retries have under 2% of the fleet, or if only other tenants or worse priorities cause the overload.
Retries may use half of a gateway's credit.
