# The deletion seeds could not see several kinds of bug (K30)

**Found by** reading the checker's history. There is no script.

**Cause.** One lost log turned the disk check off for the rest of a seed, and no seed ran a request. The disks were checked only
at the moment of a 200, and no fault tore a write, filled a volume or restored the schedulers.

**Fix.** The disk check is always on, and repeats every 200 ms for all earlier 200s. About 40 requests run in a seed. The checker
follows the blocks that only one request has, under any epoch, and checks every `cached_tokens`. After a lost or restored log, the
simulated operator follows the documented recovery. A restore excuses the deletions that no disk records, and no deletion is sent
until the workers have rejoined. Schedulers' volumes do not fill, and their log writes are whole or lost.

Each check was shown to fail:

| Planted fault or removed safeguard | Failure |
| --- | --- |
| `SkipScrub`, `ConfirmRosterEarly` | A covered block is on a disk after a 200 |
| `MisattributeRequests` | The same for a request's block, and a hit on a deleted request |
| `complete-needs-confirmed-roster` | A covered block is on a disk after a 200 |
| `erase-before-first-join` | Seed 501234: a worker serves a deleted document |
| `fence-after-truncation`, `fence-before-truncation` | Seeds 507819 and 506028: a covered request's block is on a disk |

**Tests.** The first two rows are `the_checker_detects_bugs_in_torn_writes_lost_logs_and_requests` in `crates/sim/tests/deletion.rs`.
The others are in `benchmarks/deletion/safeguards.py`.

**What the seeds found.** Two of the first 10,000 failed: `unverified-worker-adopts-deleted-blocks.md`. Earlier failures were
the harness's own: a torn write that stayed armed across a restart, and an operator who waited for a decommissioned worker.
The fresh seeds 500000..510000 and 600000..620000 then passed, with 719,471 faults, 303,755 answers of 200, 248,016 of 202 and 425,404 completed requests.

Ordinary seeds rarely expose `SkipScrub`: 2 of 3,000 did, and after an unrelated change of messages 0 of 4,500. Seeds
with that planted bug now have only torn writes as faults, which alone gave 2 of 1,000, and a 2 GB tier that stays
full, which gave 6 of 300. Each of those passed without the bug. So ordinary seeds say little about the scrub.
