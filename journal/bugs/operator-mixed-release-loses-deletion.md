# A scheduler of 0.2.0 accepted a deletion that no worker could read

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** With upgraded workers, a gateway and a scheduler of 0.2.0 answered 202, and the deletion ended with their
processes.

**Script.** `deletions/operator-mixed-release-loses-deletion.py`. It exits 0 unchanged, also with `--control`. One
control failed in its set-up while it shared its port range with other scripts; six more passed in their own network
namespaces.

**Cause.** That scheduler read a new worker's state as an empty one, and listed the worker as connected.

**Fix.** The state now has a field whose type 0.2.0 cannot decode, so that scheduler closes the connection, and its
gateway answers 503. Release 0.3.0 skips the field.

**Rejected.** Applying the records of 0.2.0 would be a second protocol. Probing a scheduler's release first would delay
every verification by a round. Neither was built.

**Test.** `crates/scheduler/src/deletion/tests/`: `a_released_scheduler_cannot_read_the_state_of_a_follower`. Fails with
the fix removed.

**Cost.** A new worker or gateway cannot serve with only schedulers of 0.2.0, a combination that skips a release. Each
state has 32 more bytes.
