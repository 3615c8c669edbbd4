# Cache policies in the keys

## Problem

`prompt_cache_retention: "in_memory"` and `prompt_cache_options: {"mode": "explicit"}` got a 200 and were ignored: a second
request hit, and the workers' `.blocks` files grew. A block reaches a store by a handoff, a home copy, replication, repair,
forwarding, a migration or a handover, and a drain writes every home copy.

## Options

| Option | Why not |
| --- | --- |
| A third `Retention` in plans and orders | Retention only ever rises, and a restarted scheduler rebuilds it from reports. Repair would promote the blocks. |
| A field of `BlockOwner` | The scheduler rebuilds owners from three fields of a plan request, and an extent has one owner, whereas a breakpoint divides a chain. Each of those places could lose it. |
| A random epoch, as for a request that a deletion covers | It applies to a whole chain, and every deletion would wait for the pins of unrelated requests. |
| One or two bits of the key | A quarter or more of the keys on existing disks would have them. |
| **A tag in the top 32 bits of the key** | Chosen. |

No message names a block without its key, so only the store reads the tag. The scheduler reads it once, to save the transfer
of blocks that no home would keep. Neither fingerprint uses those bits, and the SSD format is unchanged.

The costs: a hashed key has a tag by chance with probability 2^-31, which is one lost block in about 5 hours of the brief's
fleet. A memory-only key has 96 hashed bits. Reading another tenant's block still needs a second preimage.

## Prefixes under different policies

A memory-only request has other keys than a plain one with the same tokens. It could safely read persistent blocks, but a
chain would then have two possible keys at each index, and every lookup relies on one. An application sets the field on all
of its requests or on none, so the lost hits should be few; that was not measured.

## Eviction

Unwritten home copies are evicted last. Memory-only copies in that queue would outlive every copy that has been written,
and fill DRAM. If they counted as evictable headroom instead, demotion would not start and persistent copies would be lost
unwritten. So they have their own queue, compete by last use with the oldest other home copy, and do not count as headroom.

Transient blocks are surplus copies that expire at time zero, so the worker's tick finds them at the front of an existing queue.

## vLLM

Its prefix cache takes every block of a request, under one salt. So a request with transient blocks has a salt of its own,
and loads its cached prefix from the pool.
