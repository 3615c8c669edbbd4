# One table of extents for both tiers

## Problem

A full fleet holds 246 million blocks, and the simulator has about 60 us for everything that a request
causes. A map entry and an LRU node for each block would cost about 80 bytes and 117 cache misses for
each operation on a mean chain. Chains also branch (every chain of the conversation trace shares block
0, and a hot prefix gains 750 branches a second) and have holes (a worker holds one stripe).

## Options

These three were compared on paper; only the last was built.

1. **A table for each tier, extents with uniform state.** Every pin, promotion or partial use splits an
   extent, and every split re-sends fingerprints to the schedulers. Evicting an SSD copy must find the
   DRAM copy without having the chain, which needs a scan or a second index.
2. **A table for each tier, state in spans.** No splits for pins, but the same cross-tier lookup, and
   the keys of a block in both tiers are stored twice.
3. **One table, with both tiers' state in spans.** An extent is only a run of keys. It grows at its end,
   shrinks at either end, and is never split or merged, so a pin is an extent id and a range, and
   unpinning needs no lookup. What schedulers see is computed at report time as a difference, so
   coalescing is free and a snapshot is a walk over the slab.

## Details that mattered

- **Probing.** Probing the head map at every index costs 117 probes for a chain that is absent, which is
  the usual case on a worker. A map from the chain's root to the indices at which its extents start
  makes that one probe, and a hit one probe for each distinct start. Branches at one index share an entry.
- **Queues.** Five ordered sets hold one entry for each extent. A use or a pin only makes an extent
  later, so it leaves the entry alone, and the entry is corrected when it reaches the front.
- **Use of a prefix.** Blocks arrive in slices, so with exact use times the head of a chain would be its
  oldest part and go first. A use therefore also refreshes the blocks before it.

## Measurements

`cargo run -p kvfleet-store --example store_operations` (opt-level 2, a loaded machine, timer
included), with 48-block stripes of 117-block chains in full stores:

| Operation | 1 store | 100 stores (cache misses) |
| --- | --- | --- |
| Lookup of an absent chain | 0.10 us | 0.32 us |
| Lookup and pin | 0.71 us | 2.0 us |
| Unpin | 0.18 us | 0.09 us |
| Insert with eviction | 1.6 us | 4.0 us |
| Demotion with SSD eviction (begin and finish) | 3.0 us | 6.5 us |
| Events | 0.58 us | 0.92 us |
| Resident bytes for each block | 24.2 | 24.0 |

The aim was 2 us and 20 bytes. Keys are 16 of the 24 bytes, and the other 8 are the extent's fixed
cost, so they double with 24-block stripes. Insertion and demotion miss the aim when cold, because each
also evicts another extent.

## What the tests found

- **Endless demotion.** With an SSD smaller than the DRAM headroom, writing one block evicted the SSD
  copy of another that was still in DRAM, which became due again. Fault seeds never went idle, and the
  file tests hung. A demotion now displaces only copies that are older than itself.
- **Trusting recovered chains.** Comparing only the last key assumes that the keys were chained. The
  recovery fuzzer seals its mutations with valid checksums, and so produced extents that are not.
  Recovered extents are now compared key by key. The failure that prompted this turned out to be another
  bug: an extent with a wrong root was reachable only while some other extent started at its index.
  Lookups now compare the root too.
- **A snapshot between a removal and its report** omitted an extent that the next events truncated. A
  snapshot now does not advance while there are unreported changes.
- **Values of unequal sizes** take a span each, and operations on an extent are linear in its spans.
  Storing and evicting a pool client's longest chain (65,536 values of alternating sizes) took 50.7 s.
  An extent with 64 spans is now not extended, and the same test takes 0.24 s.
