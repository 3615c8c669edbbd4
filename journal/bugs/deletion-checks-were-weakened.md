# Three checks were weaker than in release 0.3.0

**Found by** a review of the changed tests (a model). There is no script.

**An unconfirmed roster in an answer.** Since a new log starts unconfirmed, the deletion checker had read only the losses on the
schedulers' disks. It now also fails on `is_roster_unconfirmed` in an answer, unless all logs were lost or restored, or the deletion
was sent before a majority had saved the new log's confirmation. Both checks now last until the seed's end.
The planted bug is `ReportUnconfirmedRoster`.

**Deletions after a backup.** A restore excused all of them. The checker now notes each deletion's record, and requires that:

- a worker whose disk has the record neither stores nor serves a covered block;
- no request hits a covered block while every worker's disk has the record;
- a record on any worker's disk returns to every listed scheduler, after which each new 200 or 202 covers that deletion too.

The planted bug is `RevertDeletions`. Both are in `the_checker_detects_bugs_in_torn_writes_lost_logs_and_requests`.

**A file's length after a lowered capacity.** The original assertion was wrong. It required that opening 25 blocks with room for 10
truncates the file to 10 slots, which loses 15 blocks before any scheduler can refuse the worker. That is
`wrong-start-truncates-ssd-tier.md`, and no layout avoids it. `files_are_sparse_and_stay_within_the_capacity` now asserts
at that point that all 25 survive.

The capacity limits space on the volume, for which the length stood. Before any later write, that test counts the slots with bytes,
and `a_lowered_capacity_frees_the_allocated_space` the allocated bytes. Truncating after the verification would drop blocks by slot
instead of by age, even while the tier has room. Moving them to lower slots would rewrite up to the whole capacity, and free no
further space. Neither was built.

**Cost.** None in the product.
