# A scale-down during a rotation of the admin token left every deletion pending

**Found by** an independent tester (a model), area: operations. Script: `operations-helm-token-rotation-blocks-deletions.py`.

**Symptom.** The preStop hook read the new token before the schedulers had loaded it, and got 401. The pod ended with its disk on the roster,
so deletions got 202.

**Cause.** The hook ran `kvfleet decommission` once, although the grace period is an hour. The same lost a worker that was scaled away while
its engine loaded, or while no scheduler answered.

**Fix.** The hook retries every 5 s until 60 s before the grace period ends. Each attempt reads the token and the replicas again.

The script reloads the schedulers only after the hook has ended, which now takes until that reload. A copy that reloads them 10 s after the hook's
start exits 0, also with `--control`. Nobody but the author has checked that copy.

**Tests.** `test_a_scaled_away_worker_waits_for_the_schedulers_to_load_a_new_token` and `test_a_worker_that_is_scaled_away_before_it_joins_leaves_the_roster`.

**Cost.** A scaled-away worker that can never be decommissioned, such as one with a broken disk, keeps its pod for the grace period.

**Remaining.** A pod that cannot read its StatefulSet keeps its disk, because it cannot tell a scale-down from a restart.
A reload that comes after the retries have ended, 3,540 s by default, still leaves deletions pending.
