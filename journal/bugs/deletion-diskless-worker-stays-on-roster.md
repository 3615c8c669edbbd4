# A silent connection restored the entry of a worker that had exited

**Found by.** An independent tester (a model), testing deletions.

**Symptom.** A worker without `--data-dir` got SIGTERM while one scheduler was cut off from it, and later deletions
stayed pending.

**Script.** `other-promises/deletion-diskless-worker-stays-on-roster.py`. It exits 0, also with `--control`, from a copy
that adds `confirm-roster` after the new cluster's first start.

**Cause.** That scheduler learned of the removal from its peers, and restored the entry from the worker's last state.

**Fix.** It asks a verified worker for a new state, and only the answer restores the entry. An unverified worker is
still restored at once, because a removal that it meets can be older than its process.

**Test.** `crates/scheduler/src/deletion/tests/`: `only_a_new_state_restores_the_entry_of_a_worker_that_has_left`. Fails
with the fix removed.

**Cost.** The entry of a running worker that was wrongly declared absent returns one round trip later.
