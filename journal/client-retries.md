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

## Fault seeds

The seeds' clients do not retry yet. A temporary program ran seeds 0 to 999 with 2 retries, 40 retries, or 40 at 100 ms, by the seed
modulo 3. None broke a promise. Seed 70 (`mooncake`, 30 s deadlines, load 2 before healing, 40 retries) missed the recovery check: one of
its 59 late arrivals failed, and none does without retries. It was not traced. A share of the seeds should retry, drawn from a generator
of their own, once backlogs drain through spare capacity.

## What the cluster does not do yet

Gateways ignore `x-stainless-retry-count`, so the simulated clients do not pass `RetryPolicy::get_announced_count` to them. They draw their delay
from the gateway's constant `RETRY_AFTER_MS`. A forecast delay would reach them in `RequestEvent::Refused`.
