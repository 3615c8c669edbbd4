# What grows in a soak

## Problem

In an hour on 40+60 with a worker crash every 20 s, descriptors and the index were flat, but resident
memory rose by 0.9 MB in a decode worker and 1.6 MB in a scheduler. A build that counted live heap
bytes found them flat, apart from 1 KB a minute in a worker's classes of 128 to 511 bytes. We first
left it at "free pages that the allocator keeps", which was one of five causes.

## Method

A temporary allocator wrapper counted live bytes by exact size and live objects on each 4 KiB page,
and compared those with `mincore` and with mimalloc's own list of pages. Workers of one fleet ran
different variants, chosen by their index. To speed things up, a worker crashed every 5 s, two fleets
shared the 8 cores, and most runs had a quarter of the SSD. Each figure is from one run, as the mean of
5 to 12 workers.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The warm-up was too short | A worker's live heap rose from 3.3 to 3.6 MB in the sixth minute, and 0.1 MB of code was first mapped then, probably for SSD eviction. | A warm-up of 7 minutes |
| The scheduler's ring of plan states | It has two entries for each decision and normally gets one, so its 3 MB became resident at 0.3 MB a minute until minute 11. The live heap cannot show that. | Written once at start |
| A heap for each SSD thread | Workers went from 1 to 3 such threads, and none idled long enough to exit. Each ran the state machine, whose allocations outlive the job, so it kept pages in many size classes. | Small jobs complete on the control thread |
| Peaks of each size class | Resident pages without a live object rose from 2.3 to 2.9 MB in five minutes, beside a live heap of 3.6 MB. mimalloc collects after 10,000 slow-path allocations, not after a time. | A forced collection every 10 s |
| Fragmented SSD slots | See below. | None |

Pages of the executable are two thirds of a worker's resident memory, but do not grow after the warm-up.
The script reports file pages apart from anonymous ones.

## Options for a worker

A decode worker's anonymous memory in MiB, and CPU time relative to the unchanged workers of the same
fleet. Differences of 1% are noise. "Collect" is a forced collection every 10 s and a purge delay of 0.

| Variant | Minute 5 | Minute 11 | CPU, decode | CPU, prefill |
| --- | --- | --- | --- | --- |
| Unchanged | 7.01 | 7.34 | | |
| One SSD thread | 6.21 | 6.40 | +1% | -1% |
| One SSD thread, collect | 5.80 | 5.95 | +1% | 0% |
| **Completion on the control thread, collect** | 5.95 | 5.97 | +1% | 0% |
| That, with glibc and `malloc_trim` above 1 KiB | 4.57 | 4.60 | +3% | +2% |
| glibc above 1 KiB alone | 5.00 | 5.17 | +1% | 0% |
| glibc for everything, `malloc_trim` | 4.80 | 4.99 | +7% | +7% |

- Alone, the collection saved 0.5 MiB and a purge delay of 0 saved 0.4 MiB. Adding the second to the first
  gained under 0.1 MiB, and would put a system call behind each large `free`, so only the collection is kept.
- With the collection alone and completion on the control thread, the heap went from 5.49 to 5.65 MiB between
  the same minutes, and was 5.76 MiB in minutes 16 to 20.
- mimalloc's `page_max_candidates` and `page_full_retain` changed nothing that we could tell from noise.
- jemalloc was 1.5 MiB smaller, grew as fast as mimalloc and took 4 to 5% more CPU.
- One SSD thread would put reads and name resolution behind a hung write.
- Two allocators lower the level, but not the slope, and cost CPU.

## SSD slots

An extent has a span for each range of slots, and from the third span on they take an allocation of 128 or
256 bytes. Those are the two sizes whose live bytes kept rising, by 1.3 KB a minute, so we take this for the
growth that we had not traced. The record files confirm the fragmentation. In two runs with 5,449 slots, the same amount of
data lay in 375 ranges when the tier was first full, 805 four minutes later, 1,142 after 13 and 1,222
after 19. A job covers one range, so jobs multiply too. From minute 3 to minute 15 of that run a worker's CPU
time rose by 11%, while that of the schedulers and gateways fell.

A model of the allocator (21,800 slots, extents of up to 24 blocks, one reuse for two writes) gives these
ranges for each extent. An hour of the soak overwrites the tier about 10 times.

| Policy | Overwritten 8 times | 32 times | 64 times | Idle slots |
| --- | --- | --- | --- | --- |
| **Best fit, 1 slot in 512 spare** | 1.84 | 3.16 | 3.51 | 0.2% |
| 1 in 128 spare | 1.41 | 1.86 | 1.94 | 0.8% |
| 1 in 64 spare | 1.15 | 1.34 | 1.36 | 1.6% |
| Evict until a range fits, up to 1 in 32 | 1.02 | 1.05 | 1.05 | 2.8% |
| Next fit | 4.12 | 10.08 | 12.80 | 0.2% |
| The longest range that is used whole | 2.98 | 6.08 | 8.48 | 0.2% |
| Ranges whose lengths add up exactly | 1.57 | 1.91 | 1.97 | 0.2% |
| That, after evicting for an exact fit, up to 1 in 256 | 1.49 | 1.78 | 1.77 | 0.3% |

The growth levels off, at an estimated 0.2 MB for a worker of the soak. Only 2.8% of the tier would stop it, which
costs hits, and a block of full size is a large transfer by itself. So the policy is unchanged. Exact sums
halve the plateau at no cost in capacity, but split more writes at first (1.12 ranges against 1.06 after
two overwrites). They were tried only in the model, and are the next thing to build.

## Result

The target is still missed. Growth in MB between the first and the last 10 minutes of an hour, one run each,
on different machines and seeds:

| | Scheduler | Gateway | Prefill | Decode |
| --- | --- | --- | --- | --- |
| Before | 1.6 | 0.3 | 0.7 | 0.9 |
| `241131f` | 2.9 | 3.9 | 0.5 | 0.6 |

- A decode worker's anonymous memory was 7.33, 7.49, 7.64, 7.77, 7.85 and 7.89 MB. The 11-minute experiments
  had looked flat, but were too short to show 15 KB a minute. Part of the gain is only the longer warm-up.
- Its SSD ranges went from 1,533 in minute 4 to 2,720 in minute 60. At 256 bytes for each extent that
  is less than half of the growth. The rest was not traced in this run. We suspect partly used pages, which a
  collection cannot return.
- Meanwhile gateways stopped returning freed memory ([late-refusals.md](late-refusals.md)), and the scheduler's
  heap moved to huge pages ([huge-page-heap.md](huge-page-heap.md)). Both now show their peak. A gateway that
  returned memory had moved up and down by 3 to 6 MB without a trend, and a scheduler's live heap was
  51 MiB from minute 7 to minute 24. The live heaps were not counted again in the hour's run.

## Live heaps in 0.4.0 (K12)

Both runs had 8+12 workers and a worker crash every 20 s, on a machine that other work shared.

`benchmarks/soak.py` ran for 50 minutes after its warm-up, on 7997283. All 144,636 answers were right, and 99.99% were good.
Descriptors and the index were flat. Anonymous memory rose from 68 to 77 MB in a gateway, from 42 to 58 MB in the active scheduler,
where the last 12 minutes added 0.6 MB, and by 0.5 MB in a worker.

A later build, with a temporary counter of live bytes by size, then ran 14 phases of 3 minutes at load 0.9, about 9,700 requests each.
It was read while idle after each phase. In MB:

| | Live: phase 2 | Phase 9 | Phase 14 | Resident: phase 2 | Phase 9 | Phase 14 |
| --- | --- | --- | --- | --- | --- | --- |
| Gateway | 17.91 | 17.99 | 17.99 | 89.1 | 98.0 | 98.4 |
| Active scheduler | 35.1 | 35.5 | 36.0 | 36.3 | 59.4 | 66.0 |
| Standby | 19.0 | 19.1 | 19.1 | 13.1 | 15.6 | 16.2 |
| Prefill worker | 2.90 | 2.94 | 3.08 | 7.1 | 7.6 | 7.6 |
| Decode worker | 2.99 | 2.89 | 3.05 | 7.9 | 8.2 | 8.4 |

The active scheduler's live heap moved between 34.9 and 36.0 MB without a trend, so the growth is no leak of objects. The gateway's
resident size levelled off. The active scheduler's still rose by about 1 MB in each phase.

## The active scheduler's pages (K12)

The release build of bf89039 ran for 40 minutes on 8+12 at load 0.9, with a worker crash every 20 s. From minute 12, a second cluster with
`scheduler.decision_history = 1000` ran for 30 minutes. Both shared 2 cores with other work, so the first had 193 late refusals among 130,269
requests. Its 123,032 answers were right. Anonymous memory in MB:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Active scheduler | 33.5 | 37.8 | 41.5 | 45.2 | 45.8 | 46.3 | 46.8 | 47.3 |
| With the short history | 32.3 | 34.0 | 35.0 | 35.2 | 35.5 | 35.9 | | |
| First standby | 12.8 | 13.3 | 13.9 | 14.3 | 14.7 | 15.0 | 15.8 | 16.1 |
| Gateway | 69.8 | 73.4 | 73.7 | 76.8 | 77.5 | 82.8 | 82.8 | 106.1 |
| A prefill worker | 6.6 | 6.8 | 7.2 | 7.0 | 7.1 | 7.3 | 7.3 | 7.2 |
| A decode worker | 7.1 | 7.3 | 7.6 | 7.5 | 7.5 | 7.7 | 7.8 | 7.8 |

`/proc/PID/pagemap` showed which pages became resident, and their contents identified them. The growth is mostly `DecisionLog`, whose three rings are
allocated at the start and touched as they fill, so the live heap cannot show it. The ring of plan states is no longer written at the start.

| New pages of 4 KiB | Records | Request ids | Plan states | All others |
| --- | --- | --- | --- | --- |
| Minutes 7 to 14 | 865 | 46 | 133 | 320 |
| Minutes 24 to 38 | 0 | 0 | 264 | 76 |

The first two rings end at 10 MB after 65,536 decisions, and the third at 3 MB after 131,072 state changes. Nothing was changed, since touching them early would only make
every scheduler larger. The other pages grew by 22 kB a minute at the end. The largest earlier ranges held what looked like block keys.

Not traced: a standby gained 1.8 MB in the last 20 minutes. The gateway rose in steps, and the largest came in both clusters in the same two minutes,
while tests ran on their cores. That fits an allocator that keeps each new peak, as it does in gateways and schedulers.

## Thirty minutes on 40+60 workers (K12)

`benchmarks/soak.py --minutes 30` ran on the release build of d74ca02, on 8 cores that other work shared. All 466,621 answers were right, every request had one outcome,
and no refusal was late. 95.0% were good. From minute 21, builds and a flood test of another gateway used the same cores. Anonymous memory in MB:

| Minute | 0 | 5 | 10 | 15 | 20 | 25 | 29 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `scheduler-0` | 77.1 | 81.9 | 85.2 | 86.7 | 88.5 | 89.8 | 91.3 |
| `scheduler-1` | 43.8 | 46.7 | 47.5 | 47.7 | 48.4 | 49.7 | 51.8 |
| `gateway-0` | 100.6 | 103.9 | 104.1 | 104.2 | 104.3 | 108.0 | 142.1 |
| `gateway-1` | 102.0 | 105.1 | 105.4 | 105.4 | 105.5 | 108.5 | 123.2 |
| `prefill-0` | 8.7 | 8.6 | 8.7 | 8.8 | 9.1 | 9.2 | 9.3 |
| `decode-0` | 9.0 | 8.7 | 9.0 | 9.3 | 9.3 | 9.4 | 9.4 |

The gateways were flat until that contention, and keep their peaks. The active scheduler still gained about 0.3 MB a minute, which this run did not trace.
