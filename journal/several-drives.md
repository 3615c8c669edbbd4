# Several drives in one worker

## Problem

One 4 TB drive is written 44 times a day at rated load. Eight of 7.68 TB need about 2 (`wear-budget.md`), but a worker took one directory.

| Option | Verdict |
| --- | --- |
| RAID 0 under one directory | One failure loses the whole tier, and blocks every deletion. |
| A store for each drive | A chain is then read from one drive, and DRAM and tenants' shares are split. Not built. |
| **One store whose slots name a drive** | Chosen. Eviction stays global. Each drive has its own free slots, read queue, threads and wear budget. |

The format did not change. A directory knows nothing of the others, so their order and number are free. The price of striping is that
the loss of a drive takes a part of every long chain.

## Deletion

One roster entry for the process would need a restart to drop a failed drive. So each directory has its own entry, and a worker that loses one
just stops naming it. It is then an absent disk, for which 202, `--absent` and replacement by a later start already existed.
The last directory is never dropped, because its entry also stands for DRAM.

Each directory saves the whole log, and a starting store takes their union. The union can hide that one directory is behind, which needs three
safeguards: erase one that lacks a truncated record, erase one of another cluster, and apply the others' records before they can be truncated.
No seed in 2,000 fails without them, so store tests script each. For the first and the last, the seeds' blocks expire as soon as the record does.
Without an entry for each directory the first seed fails, and if a worker confirms for its lost drives, one of the first 262.

## Placement

Strict turns would evict from full drives while an added one is empty. Writing only where there is space would limit a worker to one drive's
rate and budget until that is full. So a write goes to the next drive with space that is neither busy nor out of budget. Only if there is none does an
urgent write evict more. A drive whose blocks all outrank the others' would make that evict everything, so a failed attempt pauses it for 1 s.

## Read rate

`benchmarks/drives.py read` on real processes, with drives of 1 GB/s that the worker's rate limiter emulates over one virtual disk. No machine with
several real drives was available. The share of the summed rate for one reader:

| Unit of striping | 2 drives | 8 drives |
| --- | --- | --- |
| Three reads, at the rate measured during the write | 61 to 62% | 32 to 35% |
| **16 MiB at full size, which is one block** | 99 to 100% | 95 to 96% |

The first was meant to keep spans long, but a reader has three reads outstanding for each drive, and they get shorter when the drives slow down.

In simulation (8+12 workers, `rated`, 20 minutes, one run each), eight drives equal one with their summed space and rates: 99.32% good against 99.27% at
8 GB/s, and 98.73% against 98.74% at 56 GB/s. A span and a job for each block make that simulation 3 to 6 times slower.

## Failures

A failed read only drops blocks, because damage looks the same. A write that fails for a reason other than space, memory or descriptors loses the drive.
A file lease on one directory's log made an erasure hang. Hits went on, the other drives' writes paused, and after 30 s the drive was lost and they resumed.
The worker then confirmed nothing for another 30 s, because an erasure is followed by a pause of its own length. A loss now resets that.
A write that never returns keeps its blocks pinned in DRAM, which kept deletions pending until `bugs/hung-ssd-job-blocks-deletions.md`.

A drain cannot wait 30 s, so it loses the drives that are still busy at its end (`bugs/review-deletions-stalled-drive-hides-healthy-original.md`).

## Start and scrub with 3.3 million blocks

`benchmarks/drives.py start`, with blocks of 512 bytes, in the dev profile on 3 shared cores, three runs:

| | After an orderly stop | After a crash |
| --- | --- | --- |
| Healthy | 6.1 to 7.0 s | 7.6 to 8.5 s |
| Indexed by the scheduler | 16 to 17 s | 17 to 19 s |
| Scrubbed | | 58 to 87 s |

At full size the drives limit the scrub instead: 7.68 TB at 7 GB/s take 18 minutes. The loss of a drive paused the worker for 0.6 s, and for 0.33 s once it
changed only that drive's spans. A verification pauses it about as long.

In one run the worker answered nothing for 40 s. Small reads from the page cache run under its lock, and each read of the scrub starts the next.
The scrub now always uses the drives' threads. The table is from before that change.

## Bugs of decommissioning

**`--absent` forgot every lost drive of a running worker.** With one drive dead and another only unmounted, a deletion then got a 200 with 50 blocks left. The guard
against several absent disks had exempted connected workers, which could once have only one. It now applies to all.

**The command waited forever for a worker that could not write.** It now fails as soon as a scheduler reports that worker's disk error.

## Detailed rules at 6cdf2c10

| A directory | Result |
| --- | --- |
| Is added, reordered or moved to another worker | Its blocks hit. A new one takes most writes until it is full. One from another cluster than most others is erased. |
| Cannot be opened, is removed, fails a write for a reason other than space, or completes no write for 30 s | It is **lost** until the worker restarts. The worker closes it and serves from the others, and `status` and `kvfleet_drive_up` show that. The last directory is retried instead. |
| Is lost or no longer listed | Deletions get a 202 until a worker starts with it, or you erase it and run `kvfleet decommission NAME --absent`. |

## A record on a drive that is outvoted

Deletion seed 57008201, one of 10,000, failed in 0.5.0. The schedulers lose their log and start another. They accept a deletion with a 202, and are then rolled back, so its only record is on one
drive. That drive's worker starts with two more drives of the first log. The store follows the log of most drives, so it never reports the record, and other workers can keep the blocks.
Its own blocks are erased. A worker cannot tell at its start which log is current. Reporting the union of all logs would import another cluster's deletions and truncations, and keeping the
outvoted log in memory fails at a crash. An exact fix must leave that drive's log file unchanged until the worker is verified. `bugs/storage-old-drive-discards-deletion.md` has that fix.
