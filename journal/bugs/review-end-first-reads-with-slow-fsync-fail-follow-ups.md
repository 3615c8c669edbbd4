# With a slow `fsync`, first reads of many responses make follow-ups fail

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-first-reads-with-slow-fsync-fail-follow-ups.py`.

**Symptom.** With 400 ms for each `fsync` and 900 reads of different responses a second, 4 of that tenant's 10 follow-ups got 502. Release 0.5.0 serves them.

**Cause.** The first read of an outcome syncs its directory and holds one of the store's permits meanwhile, even if the same gateway has written and synced it.

**Not fixed.** The sync stays, because without it a power loss undid an outcome that `GET` had returned. A write could record its own sync.

**Test.** `known_issue_a_gateway_reads_its_own_outcome_without_a_sync`, an expected failure.
