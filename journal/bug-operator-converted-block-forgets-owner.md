# A restart made converted blocks ownerless again

**Found by** an independent tester (a model) in the area of operators' tools. Script:
`other-promises/operator-converted-block-forgets-owner.py`.

**Symptom.** 8 of 8 documents of a 0.1.0 directory hit after an unrelated deletion, and 0 of 8 after a restart.

**Cause.** A request revealed the owner only in memory. After the restart, the earlier deletion covered the ownerless
records.

**Fix.** The next erasure job writes the owner into the records, before it saves the log. A lock keeps concurrent reads
from seeing a partly rewritten record.

**Tests.** `purge::a_revealed_owner_survives_a_restart`, which fails without the fix. The script and its control exit 0.

**Cost.** One write of each such record, and a shared lock for each SSD read.
