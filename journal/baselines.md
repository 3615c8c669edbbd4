# Making the `mooncake` baseline strong

## Problem

A gain over a weak baseline means nothing. A queueing model of Algorithm 1 with an unlimited cache
is 100% good at load 1.0 with a p99 TTFT of 1.42 s. The first version here matched that while the
caches were empty (40+60, 40 s: 100% good, 1.29 s), and collapsed once they were full.

## Options

Simulator, 40+60, `rated`, short run, 300 ms report delay, seed 1. One perfect LRU cache hits 70%.

| Version | Good at load 1.0 | Hits |
| --- | --- | --- |
| Every copy is an LRU entry of both tiers, as in the paper | 88.7% | 51.4% |
| Only one copy goes to SSD, again whenever the prefix has grown by 4 blocks | 94.2% | 59.5% |
| Only new blocks go to SSD, and a fetch continues on the workers that hold appended blocks | 95.0% | 61.1% |
| The same, after the store began to demote earlier | 95.5% | 62.5% |

Two copies of every prompt are 1.3 TB/s at 40+60 against 0.3 TB/s of SSD writes, so most blocks
left DRAM unwritten. The last version is the default (`policy.deduplicate_ssd_writes`), although it
goes beyond the paper. How long replicas stay in DRAM (0, 1 or 3 s) made no difference.

It still reads a document from one SSD (1 s for 200,000 tokens). Every miss adds prefill work,
prefill is then overloaded, early rejection refuses the long prompts, and their follow-ups arrive
cold.

## The balancing threshold

| Threshold | 1 | 1.02 | 1.1 | 1.3 | 2 |
| --- | --- | --- | --- | --- | --- |
| Good at load 1.0 | 95.53% | 95.32% | 95.40% | 95.28% | 95.30% |
| Good at load 0.85 | 99.80% | 99.77% | 99.77% | 99.77% | 99.77% |

A worker holds either nearly all of a prompt or none of it, so the threshold hardly matters. It is 1.

## Other choices in the baseline's favour

- The transfer estimate includes the backlog of the holder's link and SSD, and equally long holders
  are compared by it. The backlog of the handoff is ignored, as in the paper. `hot-prefix` at
  400+600 is 99.3% good here (30 s, empty caches), where the queueing model gives 36%; I did not
  isolate how much of that is due to decode workers that reuse the prefix.
- It learns speeds and output lengths, books its plans, and overlaps fetching with computing.
- `local-cache` has the same early rejection.

## On the reference topology

48+72 workers in three zones and six domains, full-size caches, 300 ms report delay, 10% jitter, seed 7101, one run each.

A fleet-wide baseline sends 0.66 bytes out of a zone for each prompt byte, which fills the zone links at about load 0.11. On `rated`,
after 5 minutes of warm-up:

| Good at load | 0.05 | 0.07 | 0.1 |
| --- | --- | --- | --- |
| `mooncake` | 99.91% | 96.30% | 56.26% |
| `local-cache` | 99.98% | 98.34% | 67.83% |

No operator would run that. The real baseline is one `mooncake` fleet for each domain (`simulate --independent-domains`). Each row
is one run: 15 minutes at its first load, and then 150 s at each load. The steps save CPU time, but the caches lag behind them, so
a capacity may be slightly too high.

| Workload | Routing | Load: good | Capacity |
| --- | --- | --- | --- |
| `rated` | `hash` | 1.0: 99.37%; 1.025: 99.23%; 1.05: 99.16%; 1.075: 98.75% | About 1.06 |
| `rated` | `least-tokens` | 1.025: 99.61%; 1.05: 99.49%; 1.075: 99.31%; 1.1: 99.07% | At least 1.10 |
| `bursty` | `least-tokens` | 0.75: 99.85%; 0.8: 99.76%; 0.85: 99.53%; 0.9: 99.01% | At least 0.90 |
| `hot-prefix` | `least-tokens` | 1.0: 99.86%; 1.035: 99.36%; 1.07: 98.77%; 1.1: 98.05% | About 1.06 |
| `shared-documents` | `least-tokens` | 1.0: 99.89%; 1.035: 99.77%; 1.07: 99.10%; 1.1: 98.75% | About 1.08 |

The ceilings are 1.15 for `rated`, 1.08 for `hot-prefix` and 1.11 for `shared-documents`. The baseline's misses are uneven: over each run,
its worst range of prompt lengths is only 89% to 97% good.

- **Routing.** Hashing leaves each domain Poisson arrivals. A load balancer with sticky sessions can instead give each new document to
  the domain with the fewest uploaded tokens, which gains about 4%. Compare with that one.
- **Shared prefixes.** A hash of the document would send all of a hot prefix to one domain. So only the first 8 sessions of a prefix stay
  together. With `hash` on `shared-documents` at load 1.05 (seed 1), 8 gave 78.7% hits and 1 gave 77.7%. Both were 99.9% good.
- **Wrong guess.** Independent fleets were expected to lose much more on shared content. They do not: a popular prefix costs each domain
  one prefill, and both workloads end within 3% of their ceilings.
- **The balancing threshold** again hardly matters. One domain at load 1.03 was 99.10%, 99.18%, 99.26% and 99.22% good with 1, 1.1, 1.5
  and 4. The tables use the default of 1, so 1.5 might add about 0.01 to a capacity.

### The same seed for every policy

[The measurements](measurements.md#zones-simulated) have the capacities. They use constant loads and the build before shedding on shared links. With it, `kvfleet`'s last passing run of each workload changed by at most 0.05 points.

A check on f0745404, with seed 4609 and 60 s scored after 240 s, kept the order. The caches were not full, which favors both policies:

| Good, % | `rated` at 1.125 | `hot-prefix` at 1.1 | `shared-documents` at 1.125 | `bursty` at 1.05 |
| --- | --- | --- | --- | --- |
| `kvfleet` | 99.99 | 99.49 | 100 | 99.80 |
| `mooncake`, `least-tokens` | 99.15 | 98.96 | 100 | 98.45 |

The gain on shared content is small because 48+72 workers are bound by decode there, and `kvfleet` is at that ceiling. On `shared-documents`, prefill alone could serve load 1.93.
A better split moves both: 120 elastic workers reach 1.34 of a ceiling of 1.38, and `least-tokens` on 36+84 reaches 1.31 of 1.34.

## Detailed rules at 6cdf2c10

Beyond the paper, `mooncake`
writes each block to only one SSD (`policy.deduplicate_ssd_writes`). It and `local-cache` also defer interrupted answers
that have taken over 10% of a busy fleet's prefill in the last 30 s. An answer with a short deadline still goes before new
requests until that share is 25%, and then joins only a queue that leaves them half of the TTFT target.
