# A cut between one deployment's roles refused the requests of others

A known issue of 0.5.0.

If the deployment had most of the fleet, every model got 503. Sessions of a rollout's new version did not fall back to the old one.

**Cause.** A scheduler had one verdict for all fetches of decode workers from prefill workers.

**Fix.** Each deployment has its own verdict, graph of handoffs and probes. A cut deployment gets no credit, and is left out of a new
request's versions.

**Tests.** `crates/scheduler/tests/partitions.rs`: `a_cut_between_the_roles_of_one_model_does_not_affect_another`, which was an expected failure.
`crates/scheduler/tests/versions.rs`: `the_sessions_of_a_version_whose_roles_are_cut_off_from_each_other_fall_back`.

**Cost.** A partition of several deployments has one probe every 100 ms for each. The live page's warning still names no deployment.
