# A crashed version lost its vocabulary while some of its workers could still return

**Found by** an independent tester (a model) of the fixes to vocabularies. The first case is a regression of
[an earlier fix](review-crashed-version-blocks-alias-and-replacement.md). Script: `review-vocabulary-reused-address-releases-crashed-version.py`.

**Symptom.** v1 served again after an outage, but v2 answered its token ids with status 200. In one case, workers of another model had got the addresses
of v1's crashed workers. In the other, half of v1's workers were paused while the others restarted with v2.

**Cause.** A worker with an unknown name counted as the renamed worker that last had its address. That guess was made for the status page, and now decided
the vocabulary. Also, a drain or the replacement of a version's last entry ignored the workers that the scheduler had already removed as lost.

**Fix.** A node with another label replaces a worker of a present version only if it has that worker's name. This holds before the worker's removal, after it,
and after a restart of the scheduler. A version with a lost worker leaves neither by a drain nor by a replacement of the others.

**Tests.** `workers_with_other_names_at_the_addresses_of_a_crashed_version_do_not_replace_it` and
`a_version_with_a_lost_worker_stays_when_its_other_workers_leave`. The replacement in `a_version_leaves_by_a_drain_or_a_replacement_but_not_by_an_outage`
changed one worker's name, and so expected this bug. It now keeps both names.

**Cost.** Suppose that a worker of the old version crashed in the day before the end of a rollout, and no worker has taken its name. If the rollout changes the vocabulary,
token ids then get 503 until `--release-label`.

**What remains.** A scheduler forgets a lost worker after a day, or with its disk. It then lets the version leave with its other workers.

**Its review.** An independent tester (a model) showed with `review-vocabulary-drain-during-scheduler-restart-blocks-ids.py` that the cost also applies without a crash:
a restarted scheduler counts a worker that drained during its absence as lost. That stays open. Ignoring such records would restore the wrong answer for a worker
that is paused across the restart.
