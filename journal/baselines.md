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
