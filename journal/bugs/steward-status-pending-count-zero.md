# The count of pending deletions omitted those that wait for workers of 0.3.0

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-status-pending-count-zero.py`.

**Symptom.** After a salt's deletion with upgraded schedulers and workers of 0.3.0, `status` and the gauge showed 0 pending deletions.

**Cause.** `get_status` counted the version that a worker reports. **Fix.** It uses `get_erased_version`, like the list of unconfirmed workers.

**Test.** A new assertion in `a_worker_of_release_0_3_0_confirms_no_deletion_of_a_salt`. No cost.

**The advice.** `status` also said to start these workers or to declare them absent. It now lists connected workers of 0.3.0 separately and asks for their upgrade.
The tests are one more assertion in that test, and `an_outdated_worker_needs_an_upgrade_and_no_decommissioning`.
