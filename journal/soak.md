# Telling a leak from allocator growth

**Problem.** In an hour on 40+60 with a worker crash every 20 s, descriptors and the index were
flat, and so was the memory of gateways and schedulers. A surviving decode worker's resident memory
rose: 21.8, 22.1, 22.3, 22.4, 22.5 and 22.6 MB in windows of 10 minutes. That fits a leak of about
50 bytes a request or 3 KB a crash, and it also fits free pages that the allocator keeps.

**Experiment.** A temporary build counted live heap bytes by size class. It ran the same soak with
ten times the crash rate. Means of the surviving processes, in KB, in windows of 2 minutes from
minute 6, when the caches are full:

| | Live heap | Resident, the same run |
| --- | --- | --- |
| Prefill | 3,441, 3,449, 3,456, 3,456, 3,448 | +0.2 MB |
| Decode | 3,572, 3,573, 3,574, 3,570, 3,582 | +0.3 MB |
| Gateway | 54,073, 54,014, 54,264, 52,776, 52,938 | -1.0 MB |
| Scheduler | 41,372, 41,592, 41,598, 41,618, 41,624 | +1.1 MB |

A leak of 3 KB a crash would have added 720 KB to a worker, and one of 50 bytes a request 84 KB.
The live heap moved by 10 KB, so the resident growth is free memory inside the allocator. Two
classes of a worker, 128 to 511 bytes, gained 1 KB a minute, which was not traced.

**Decision.** No change. The counter costs an atomic operation on each allocation, so it was not
kept.
