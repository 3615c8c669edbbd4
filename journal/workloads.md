# Workloads as content descriptions

**Problem.** The load generator and the simulator need the same arrivals. A simulation has up to 24
million requests of 60,000 tokens, so a prompt cannot be tokens, and nothing may be kept for each
request.

**Prompts.** A prompt is a list of segments, each the first N tokens of an endless stream with an id.
A session is one stream that grows by 500 tokens. The simulator derives a block's key from the id of
the segment that holds the block's last token. A cache of keys for each session was planned and not
built: two mixes for each block need no memory. A test replays a block-by-block LRU on both real and
synthetic keys and gets the reference cache's hits exactly.

Generating, hashing and recording a request takes 3.2 us on a busy machine, and 8.1 million of them
peak at 255 MB.

**Follow-ups.** Two designs:

- Schedule each follow-up when its parent arrives. Follow-ups then ramp up over minutes, the arrivals
  are not Poisson, and a load step reaches them late. Rejected on those grounds, without a run.
- Draw the arrival first, then a think time, and take the session whose last request is nearest to
  that age. The rate and the 30/70 mix hold from the first second. Chosen. In steady state the think
  times match the log-normal within 3% from the 16th to the 98th percentile.

Early in a run the draw is truncated to the elapsed time and the oldest sessions are reused in turn,
so the first 20 s have deeper sessions than the steady state, and a lower ceiling.

**Shared documents get a question.** With identical prompts every reader of a document gets the same
answer, and the length of the most popular one would set the decode load of that seed.

**The ceiling** comes from the offered requests and the cost model, with an unlimited cache. The
reference LRU would be wrong here: at load 3 it sees three times the uploads that any fleet admits.
(Links and SSDs came later: `random-workloads.md`.)
For `rated` at 400+600 it is 3,454 requests/s and 211 million input tokens/s.

**Wasted prefill** covers the whole run. Over a 60 s window, the prefills in flight at its edges
would be about 1% of the total, twice the target.

**The idle check** first waited a fixed 30 s, and reported pins and index mismatches after a trace
run. The workers were still writing DRAM to SSD, which can take 170 s. It now waits while stores
change.

## Detailed rules at 6cdf2c10

| `--workload` | Traffic |
| --- | --- |
| `rated` | 30% uploads and 70% follow-ups, with `max_tokens` 2,048. An upload starts a session with a new document of 2,000 to 200,000 tokens (log-normal, sigma 0.8, mean 60,000). A follow-up adds 500 tokens to the session's last prompt, even a refused one, after a think time (log-normal, sigma 1, median 120 s, at most the run's age). |
| `hot-prefix` | `rated`, but from `--hot-start` to `--hot-end` a quarter of the arrivals are one 80,000-token prefix plus a 500-token question. One request caches the prefix 5 s earlier. |
| `shared-documents` | `rated`, but half of the uploads are one of 100,000 documents (Zipf, exponent 1.1) plus a 500-token question. |
| `decode-bound` | `rated` with answers of 1,200 tokens on average instead of 400, and `max_tokens` 6,144. Load 1 is 2.5 requests/s for each prefill worker. |
| `tight-deadlines` | `rated` with `max_tokens` 1,000 and a 30 s deadline. |
| `bursty` | `rated` at 0.8 of the load, doubled for 3 s in every 12. |
| `parallel-questions` | New documents, each with 4 to 20 simultaneous 500-token questions. The answers and the load are those of `decode-bound`. |
| `shifting-mix` | The share of uploads and the output length follow a sine wave, so that the ideal share of prefill workers goes from 40% to 70%, to 20% and back in each `--mix-period` (30 minutes). The total compute is constant, but near 70% SSD writes lower the ceiling by up to 8%. Outputs have exact lengths. Load 1 is 3 requests/s for each worker. |
| `returning` | The sizes and shares of `rated`, in sessions that start as a Poisson process and are fitted to the Mooncake conversation trace: the more requests a session has had, the likelier is another, and its think times (median 140 s) are correlated. 15% of the follow-ups are returns, which start a new session after a median of an hour (log-normal, sigma 0.8). One hour is scored after two of warm-up. |
| `daily` | `returning` at `0.6 - 0.4 cos(2 pi t / day)` of the load. Returns have a median of 4 hours (sigma 1.3), weighted by that curve. The curve and the returns are assumptions. One day is scored after one of warm-up. The figures about requests cover its peak hour, and those about devices, such as wear, the whole day. |
| `random` | Drawn from the seed. Load 1 is its ceiling, with cached tokens also charged to the decode workers' links and memory. |

- Unless `--trace-block-tokens` gives the block size, it is the first that fits the rows: 512, a power of two, or the only
  other possible size.

- A trace that is implausibly fast in milliseconds is refused until `--trace-time-unit` gives the unit. With whole
  timestamps, that means over 5,000 requests/s, or over 100 if 20 or more rows span under 10 s. With fractional ones, it
  means over 1,000 requests/s, or a span under 10 s.
