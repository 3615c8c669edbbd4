# Orders must not cost a connection

## Problem

Each copy order carried its whole chain, and each stripe had its own order, so the bytes of a prompt's orders
grew with the square of its length. With `block_tokens=16`, a chain of 100,000 tokens has 100 KB and 260
stripes. When one worker of 2+2 was paused, the repair of 100 such chains overflowed the 16 MiB send queues to
the three healthy workers, and the scheduler closed their connections.

## Decision

- One order carries all of a worker's steps for a chain. This removes the cause.
- A connection drops orders, probes, shared plans and `Preconnect` beyond a quarter of its queue. No burst of
  these can then close it, whatever its origin.

A second queue that defers orders instead of dropping them was not built. It needs its own limit, at which it
drops them anyway, and a late order is worth little. Dropping alone would have lost most homes of long prompts.

## Results

Real processes, one run each: 100 prompts of 100,000 tokens, SIGSTOP for `decode-0`, then 400 short requests
in 4 s. The two changes were not measured apart.

| | `65b9c36` | With both |
| --- | --- | --- |
| Orders for the 100 prompts | 17,924 | 300 |
| Orders after the pause | 11,682 | 494, of which 114 were dropped |
| Healthy workers disconnected | 3 | 0 |
| Requests that got a 503 | 7 | 0 |
