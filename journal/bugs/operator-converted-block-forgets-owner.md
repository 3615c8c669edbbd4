# A restart made converted blocks ownerless again

**Found by** an independent tester (a model) in the area of operators' tools. Script:
`other-promises/operator-converted-block-forgets-owner.py`.

**Symptom.** 8 of 8 documents of a 0.1.0 directory hit after an unrelated deletion, and 0 of 8 after a restart.

**Cause.** A request revealed the owner only in memory. After the restart, the earlier deletion covered the ownerless
records.

**Fix.** The next erasure job writes the owner into the records, before it saves the log. A lock keeps concurrent reads
from seeing a partly rewritten record.

**Tests.** `purge::a_revealed_owner_survives_a_restart`, which fails without the fix.

**Script.** Its set-up requires a 200, so the original exits 2. Release 0.1.0 kept no roster, so nothing shows whether
another of its workers is stopped, and a 200 could be false (`new-log-passes-for-complete.md`). A copy accepts a 202 too
if both workers have confirmed, and runs no `confirm-roster`. It exits 1 on 0.3.0, and 0 now, also with `--control`.

**Cost.** One write of each such record, and a shared lock for each SSD read.
