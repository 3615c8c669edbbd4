# Decisions that shaped the protocol

These were made from arithmetic before any code ran; no alternative was built.

## Extents, not blocks

The simulator's goal is 15,000 requests for each second of wall time, or 66 us for everything that
one request causes. A request has 117 blocks, and each is looked up, pinned, inserted and indexed
on two or three nodes. At one cache miss for each, that alone is over 60 us, and a map entry for
each of 246 million blocks is about 16 GB. Keys are chained hashes, so a match at one index implies
every earlier one. Stores, events and the index therefore hold runs, found by their first key.

## Rate limiters inside the worker state machine

The obvious place is the transport, with a second link model in the simulator. Two models would
have to be kept in agreement. With scaled blocks, a whole transfer also fits in a socket buffer, so
a limiter on the reader's socket would limit nothing. The worker paces slices itself, and the
simulator adds only latency and faults.

## One transfer primitive

Handoff, split prefill, shared first reads and hot-prefix replication are all a fetch from a worker
that may not have the block yet, and that keeps the reader waiting while it makes progress. The
prompt's tail has no block, so its completion reaches the decode worker through the gateway
(`PrefillFinished`, then `Activate`). That costs one more hop, and tells the gateway `cached_tokens`.

## The gateway sends hashes, not tokens

A gateway must be able to replan any open request. Keeping 34,000 prompts of 240 KB would take 8 GB,
and the workers would hash them again. The simulated model reads only each block's seed and the
tail, about 4 KB a request. A real engine needs the tokens too; `docs/internals/model.md` says so.

## Schedulers learn progress only from workers

A gateway knows that a request has ended up to 300 ms before a delayed report says so. Telling the
scheduler would have improved every figure measured with a report delay, by removing the staleness
that those runs exist to test. Gateways send only admissions and cancellations.

## Partitions by proxy

`chaos` must partition without root. A fault hook inside the transport would have shipped test code
in every node, and would not have exercised real socket behaviour. Each node instead advertises a
proxy's address. A proxy acknowledges bytes that it holds, so TCP timeouts never fire through it;
`--packet-filter` covers that case.
