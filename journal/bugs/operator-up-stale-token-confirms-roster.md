# `up` missed an external worker after a rotation of the admin token

**Found by** an independent tester (a model) in the area of the operator's tools. Script: `operator-up-stale-token-confirms-roster.py`.

**Symptom.** `up` did not write `external-workers`, confirmed a restored roster, and a deletion got a false 200. `up
--rollback` stopped the cluster with a 401.

**Cause.** `up` kept the token of its start, and took a failed poll for one without an external worker.

**Fix.** `up` reads the token from the generated config file four times a second, and tries earlier ones on a node that
has not reloaded. A poll that gets a 401 writes the file, and so does a last poll before the stop that times out at
every scheduler. The file is removed when all schedulers show a confirmed roster without an external worker.

**Tests.** `up_follows_a_rotated_admin_token_and_takes_a_refused_poll_for_an_external_worker`.

**Cost.** Schedulers that are all paused delay the stop of `up` by 3 s, and the next start needs `confirm-roster`.
