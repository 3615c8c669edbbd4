# A restart of all schedulers let a rollout stop a role's last worker

A known issue of 0.6.0 before its release. A new worker passed `/health` although the other role's replacement was missing, so the
orchestrator stopped the old version's last worker of its role.

**Cause.** Only the schedulers' memory had the departure of a worker that had exited.

**Fix.** Pings carry a deployment's role counts from before the departures, and each worker reports them in the first report of a stream.
A new worker that is held stays held for 4 s after a scheduler connects. Saving the counts in the traffic rules was rejected, because every departure would then be a write on all schedulers.

**Tests.** `crates/scheduler/tests/versions.rs`: `a_restarted_scheduler_learns_from_the_workers_that_a_replacement_is_expected`.
`crates/worker/tests/state_machine/lifecycle.rs`: `a_new_stream_reports_the_expected_role_counts_of_the_last_ready_scheduler`.

**Cost and limit.** A restart begins the 15 minutes of that expectation anew. No scheduler learns of a worker that exits while all of them are down.
