# After one stalled read at a start, the scrub never ended

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-stalled-scrub-never-ends.py`.

**Symptom.** Every deletion got a 202 until the next restart, although the only drive worked again.

**Cause.** The start took the store back from the reading thread, but not its job. The last drive is never lost, so the
block stayed pinned and unscrubbed.

**Fix.** The thread reads from a copy of the job. After the timeout, the original ends as a failed read.

**Tests.** `the_scrub_ends_after_a_hung_read_of_the_only_drive`.

**Cost.** The blocks of that read leave the cache.
