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
