# A restored backup omitted a worker unnoticed

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** All schedulers were restored from a backup that preceded a worker's join. With that worker stopped, a
deletion got a 200.

**Script.** `deletions/operator-restored-roster-omits-worker.py`. It exits 0, also with `--control`, from a copy that
adds `confirm-roster` after the new cluster's first start. Without that step, it would pass only because the log is new.

**Cause.** Followers remembered deletions, but nothing of the roster.

**Fix.** The roster has a version vector, with one count of additions for each scheduler process. Followers receive the
version that a majority has saved, and workers save it. A verification whose read lacks the follower's version records a
loss, and a deletion waits for the reads in progress. Schedulers of 0.3.0 drop the field, so a round that one of them
has answered accepts no roster version; otherwise a rolling upgrade could look like a loss.

**Rejected.** The sum of all generations needs no new state, but every rejoin raises it, so a restored roster catches up
at once. Sending the whole roster to each follower is quadratic. Neither was built.

**Test.** `tests/http_api/deletion_log/`: `workers_remember_a_join_that_the_restored_schedulers_lack`. Fails on release
0.3.0.

**Upgrade.** Twelve rolling upgrades from 0.3.0 ran under completions and deletions, in all six orders of the roles and
six random orders of the nine nodes. Each had 189 to 227 accepted deletions. No deleted prompt hit, no answer had
`is_roster_unconfirmed`, and all 8 kept documents hit.

**If no running node knew the join**, see `restore-known-only-to-stopped-workers.md`.

**Cost.** A new worker's join costs each follower a batch, and each worker a log write. Joins within one push interval
share them.
