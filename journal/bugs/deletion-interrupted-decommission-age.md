# An interrupted decommission renewed the age of a worker's blocks

**Found by** an independent tester (a model) in the area of deletions. Script:
`deletions/deletion-interrupted-decommission-age.py`.

**Symptom.** With `pool.max_idle_age` of 40 s, 24 or 56 of 100 blocks still hit 55 s after their only request.

**Cause.** The source counted every fetch as a use, and an SSD read saves that time. The source of a scheduler's copy
order, and a copy that reads its own worker's SSD, made the same mistake.

**Fix.** A background stream, which always serves a copy or a handover, leaves the age unchanged. A copy's own SSD reads
use the copy's age.

**Tests.** `handover::a_handover_does_not_renew_the_age_of_its_source`, which fails without the fix. The script and its
control exit 0.
