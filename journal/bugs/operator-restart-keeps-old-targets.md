# A rolling restart kept a deployment's old latency targets

Found by an independent tester (a model) of the operator's tools. Script: `operator-restart-keeps-old-targets`.

After every node had restarted with a target of 30 s, the budget was still 3 s, and 6 of 8 long prompts got 429.

**Cause.** A scheduler took the targets from the worker that created the deployment's entry. Besides, the admission policy and the role
manager of every deployment took their time constants from the scheduler's own target.

**Fix.** A deployment has the settings of its youngest worker, by the reported uptimes, so the order of connections does not matter.
Its policy and its role manager are created with those targets, and again when they change.

**Test.** `crates/scheduler/tests/versions.rs`: `a_deployment_has_the_targets_of_its_youngest_worker`. It replaces the expected failure on real processes.

**Cost.** A change of targets resets the deployment's demand estimates, as a scheduler's restart does. A worker of a deployment other than the
scheduler's own takes one pass over the worker table when it joins or is removed.
