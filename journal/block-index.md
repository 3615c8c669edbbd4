# The block index

## Problem

Full tiers hold 246 million blocks, and the index may take 10 bytes for each. A 32-bit fingerprint
takes 4 of them. Homes are stripes of 24 blocks, so an extent of about 22 blocks has some 130 bytes
for everything else. A lookup must find extents that start at any block, because a chain's stripes
are on different workers and any of them can be missing. A hot prefix can be on every worker, and
block 0 of a system prompt can have thousands of branches.

All times are from a 32-vCPU AMD EPYC guest under other load. One cache
miss costs about 260 ns there, so the number of serial misses decides nearly everything.

## Structure

Extents with the same head share a run of fingerprints, which has a sorted list of 8-byte holder
entries. Where an extent's blocks differ, it continues in a branch run. Runs never split, because
each holder has its own length. A run with one holder is 40 bytes plus its fingerprints.

| Option | Why not, or what it gave |
| --- | --- |
| A map entry for each block | `dynamo-kv-router` takes 80 bytes a block, measured below. |
| One record for each extent, no sharing | Not built. A prefix on 1,000 workers would cost 1,000 comparisons a lookup, and a stripe in both tiers twice the memory. |
| Probe for a head at every block | Not built: 117 misses a lookup, also for a new document. |
| Probe only where the chain's root has a head | Chosen. Events carry the fingerprint of block 0 and the head's index. A root has a 64-bit mask of head positions modulo 64, so a new document costs one probe and a stored one about ten. |
| One contiguous record for each root | Not built. It would save two more misses and about 2 bytes a block, but a root with thousands of branches needs a second structure. It is the next thing to try. |

A key commits to its predecessors, so one comparison of a run's last fingerprint proves a full match
and a binary search finds a partial one. The planner gets the 8 longest holders of each kind, rotated
by a seed, and exact answers for a single worker or block.

Entries name an owner, which is one report stream of one worker. Removing a worker retires its
owner in constant time. A list of each worker's runs would cost 8 bytes or more in every entry, so a
sweep over all runs frees the entries instead, in slices of about 100 us each millisecond. After the
loss of 100 of 1,000 workers it took 6.7 s.

## Changes and their gains

`benchmarks/index`, 100,000 chains of 117 blocks, one core. The first row is one run, and the
others are the median of three alternating runs.

| Version | Stored/s | Bytes/block | p50 in ns: full | partial | miss | 400 holders |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024 `hashbrown` shards | 1.35 M | 5.0 | 951 | 1,483 | 80 | 931 |
| Linear probing with prefetch passes | 2.35 M | 5.1 | 411 | 852 | 90 | 611 |
| Dynamo `RadixTree` | 0.061 M | 80.3 | 1,622 | 1,522 | 60 | 13,139 |
| Dynamo `ConcurrentRadixTreeCompressed` | 0.046 M | 81.1 | 1,833 | 1,623 | 70 | 3,566 |

- `hashbrown` reads a control byte and then a slot, and cannot say where either is, so the probes of
  one lookup ran one after another. The table here stores a 32-bit hash beside each value, and a
  lookup prefetches all slots, then all runs. Filling 60 million blocks over sockets fell from 6.4 s
  to 3.6 s, measured together with batched report reads.
- A miss is 10 to 30 ns slower than Dynamo's. The likely cause is that its control bytes fit the L2
  cache at this size, and our 16-byte root slots do not. Later, dropping a speculative prefetch from the
  miss path gave 70 ns beside Dynamo's 50 to 71. A filter of one byte for each root slot, with the
  miss path inlined, gave 40 to 50 ns beside 60 to 70, in three alternating runs.
- The third of our three runs was disturbed (1.22 M stored/s, full match 651 ns, miss 230 ns).

Whole-process memory at 246 million blocks, with `examples/load`:

| Version | Extent length | Bytes/block |
| --- | --- | --- |
| Snapshots sent as fast as workers can | 18 | 12.6 |
| Snapshots paced by credits | 18 | 9.2 |
| The same, with follow-ups appended to the last stripe as the pool does | 22 | 8.4 |

We first blamed the 12.6 on the run layout and planned an arena. It was the backlog of queued
snapshot events, which the allocator kept. No block of this data is in both tiers; such copies share
their fingerprints, so real fleets are cheaper.

In a 400+600 simulation the index is 2.6% of the CPU time, and the rest of the state machine 1.5%.

## Runs of 40 bytes

A process keeps its peak memory, so after the loss of a tenth of the blocks it took 10.1 to 10.4
bytes for each. A run was one cache line, with room for two holders and four fingerprints, but nearly
all have one holder and more blocks. Now only a run with several holders has a list, behind a pointer.
That costs its lookup one more miss, which overlaps with those of the other runs.

| Bytes for each block, one run each | Full | After the loss and a resync |
| --- | --- | --- |
| 64-byte runs, whole heap in huge pages | 9.40 | 10.46 |
| 40-byte runs, in chunks of 16,384 instead of 1,024 | 8.19 | 11.06 |
| A new holder replaces a retired one at once | 8.06 | 9.11 |

The second row surprised us. A snapshot arrives faster than the sweep removes the old stream, so
most runs briefly had two holders, and the allocator kept the memory of their lists.

A run of 32 bytes would save 0.36 more. It needs a pointer without a length, and so unsafe code.

## 3.3 billion blocks

With eight 7.68 TB drives on each of 1,000 workers, a restarted scheduler must index 151 million extents in two minutes.
Memory was never the problem. The speed was: 500 million blocks took 29 to 31 s, which extrapolates to 200 s.

We expected cache misses in the index to be the limit, and planned to shard it over threads. A profile showed the report thread at a full core, and the
decision thread at 70%. To skip unknown variants, serde buffered every event as an untagged enum. Sharding was not needed.

| Change | Effect by itself |
| --- | --- |
| Check a variant's name, and then decode it in place | Buffering and its cleanup were half of the report thread's samples. |
| Write a new shard's zeros | A probe read each zeroed page before writing it. The second fault's TLB flush was about 15% of the decision thread's samples. |
| A new run keeps its event's allocation; two report threads; shards of unequal sizes | Measured together, below. Equal shards all grew within seconds, while reports waited. |

`examples/load --blocks 3300000000 --event-rate 30000 --no-faults`, under 3,000 requests/s from the start, three alternating runs on 32 idle cores:

| | The first two changes | All |
| --- | --- | --- |
| Complete after, s | 188, 101, 94 | 94, 88, 91 |
| Meanwhile: p99 round trip, ms | 16.1, 3.9, 4.0 | 6.7, 4.6, 4.5 |
| Meanwhile: p99 wait of a report, at most, ms | over 1,000, 100, 100 | 20, 5, 5 |
| Memory, GB | 24.9 | 25.5 |

The slow first run was also the machine's first use of that memory, so the host probably had to back each page. It suspended
workers 376 times. The final version never ran first, and may miss two minutes there too. A development build of the first two changes on a
saturated machine took 149 and 184 s.

A worker now sends its extents by last use, from a heap that it builds at the snapshot's start. Passes over bands of ages would need no
memory, but an extent that is used during the snapshot moves into a band that has been sent.
