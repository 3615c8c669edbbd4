# With a slow `fsync`, first reads of many responses make follow-ups fail

**Found by** an independent tester (a model), area: review of the last fixes. Script: `review-end-first-reads-with-slow-fsync-fail-follow-ups.py`.

**Symptom.** With 400 ms for each `fsync` and 900 reads of different responses a second, 4 of that tenant's 10 follow-ups got 502. Release 0.5.0 serves them.

**Cause.** The first read of an outcome syncs its directory and holds one of the store's permits meanwhile, even if the same gateway has written and synced it.

**Fix.** The write of an outcome or of its tombstone counts as that gateway's sync.

**Test.** `a_gateway_reads_its_own_outcome_and_tombstone_without_a_sync`. The script was not kept, so it was not run again.
`test_a_response_that_was_read_outlives_a_power_loss` undoes a finished sync, which no fault does, so it now reads at another gateway than the writer.

**Open.** A gateway remembers at most 16,384 outcomes, and none of another gateway: `known_issue_a_gateway_reads_the_outcome_of_another_without_a_sync`.
That sync stays, because without it a power loss undid an outcome that `GET` had returned.
