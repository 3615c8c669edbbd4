# Deletion without clocks or a leader

The section "The log" describes release 0.2.0. `deletion-log.md` has the design that replaced it.

## Problem

A deletion must cover the blocks of requests admitted before it, on workers that are down, cut off or
restarted from an old disk, while copies of those blocks are in flight. Schedulers have no disk.

## What a block carries

| Option | Why not, or why |
| --- | --- |
| The admission time, compared with the deletion's | Clocks do not agree. |
| A counter for each scope, or a hybrid logical clock | A gateway that was cut off issues a deletion with a lower number than one that it has not seen. Blocks admitted between the two then survive it. |
| **A digest of the set of deletions that the gateway knew** | Chosen. Sets merge by union, and a block is covered when its digest differs from the worker's. Concurrent deletions cover both sides' blocks. |

The digest is also XORed into the block's keys at admission. A later request then cannot name a covered
block at all, so no lookup, index entry or transfer needs a check, and a key has one owner for ever. XOR
rather than a second hash lets the state machine bind a prompt that another thread has already hashed;
epoch 0 keeps the keys of format 1. Pool clients' keys stay the same, since the client seals values with
them, so there the worker refuses gets and puts while a covered extent is still pinned.

The price of a digest is that a record can never be dropped: that would change every later key of the
scope, and an old disk could return the record. Deletions are therefore rate limited by tenant.

Running requests finish on covered blocks. Failing them would turn a deletion into errors for its own
tenant, and their pins last at most until the first token.

## The log

Records are numbered by issuer, a process's incarnation, so a version is one count for each issuer and a
difference is exact. A restarted scheduler asks one peer at a time, or 1,000 workers would each send it
the whole log. The list of workers that must confirm is in the same log: kept in schedulers' memory it
would forget an absent worker at their restart, and logged only on loss it would miss one that does not
return from a power loss of the whole cluster.

## Erasing

Eviction did no I/O, so bytes of evicted blocks stayed in free slots, where no owner is tracked. A
deletion therefore erases every freed slot, not only those of its scope. Holes are punched rather than
zeros written: a tenth of 4 TB would take 133 s of the SSD's write rate. Demotion pauses during an
erasure, which is simpler than taking its slots out of the allocator.

A black-box check found covered bytes in a file up to 0.25 s after the confirmation, in 21 of 96 deletions
on a loaded machine. A write of another tenant had been given the freed slots, so they were not punched,
and it was still waiting in the rate limiter. The confirming erasure now waits for all earlier writes.

## Values of any size

Considered: byte-granular allocation with a separate record allocator (two allocators, and overlaps to
resolve at recovery), and several model-sized slots for one value (a 64 KiB value would take 18 MB).
Chosen: a file pair for each slot size, at most an eighth apart, under one capacity. The data file of
format 1 is then one such file, and the migration only rewrites records.

## Cache shares

Equal shares with LRU among those over them have two faults. Tenants with one stale block each lower
everyone's share to nothing, and with a 24-hour expiry 99 small tenants eventually hold 99% of the cache
with idle data. So the threshold is the holding of the owner of an average byte, and a share only adds 30
minutes to a block's age rank. The first test of it failed with 67 of 80 chains kept: on a small SSD the
headroom duplicates all of DRAM, and the quiet tenant was in fact the largest.

## Decommissioning

A worker knows only its extents' keys, not the chain from block 0. An offer therefore carries a chain whose
unknown keys hold only the root, and the receiver completes it from any extent that overlaps. The receiver
decides whether it has room, so the scheduler needs no view of the disks.
