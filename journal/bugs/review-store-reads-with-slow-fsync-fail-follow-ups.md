# With a slow `fsync`, reads took all permits of the store

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-reads-with-slow-fsync-fail-follow-ups.py`.

**Symptom.** With 400 ms for each `fsync` and 900 polling clients, up to 6 of the tenant's 10 follow-ups got 502.

**Cause.** A regression of [syncing before a read is reported](history-read-precedes-durable-commit.md), which synced at every read.

**Fix.** A gateway remembers what it has synced, by a hash of the path and the size, in 16,384 slots. The script and its control exit 0.

**Test.** `only_the_first_read_of_an_outcome_and_of_its_tombstone_syncs`, which fails without the fix.

**Cost.** 128 KiB. The first read of each outcome at each gateway still syncs.
