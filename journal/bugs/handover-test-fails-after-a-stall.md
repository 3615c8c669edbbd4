# `decommissioned_worker_hands_over_every_block` failed on a loaded host

**Found by** repeated runs of the test (a model): once in 66, and later twice with a load average of 120.

**Symptom.** After the decommission, one document had only 17 or 30 of its 40 blocks cached.

**Cause.** The test, which took a partial hit for a lost block. With pauses of 10 to 120 ms of random workers, 28 of 36 runs failed in that way. In all 28, the other
workers' disks had all 800 blocks before the first request. The two that were examined had no failed fetch either, so their plans probably computed the blocks of a holder
that seemed late, as [documented](../../docs/retention.md#lifetimes).

**Fix.** The test now requires every block on the remaining disks before any request can compute one again, which it did not check before. It then restarts those workers,
and requires every block in the index, no failed fetch or checksum, and fewer computed blocks than were moved. At most 56 of about 160 were computed in 88 runs on a loaded host.

Waiting for a full hit alone was too weak, as a second reader (a model) found: a repeated request hits what the first one computed. The original test was weak too. It
passed with one more worker killed, because surplus copies in DRAM served every request. The restart removes those.

**Cost.** None.
