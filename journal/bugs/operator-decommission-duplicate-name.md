# `decommission` reported success for one of two namesakes

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** With two running workers of one name, the command erased the one with the lower address, and each further
run reported success.

**Script.** `deletions/operator-decommission-duplicate-name.py`. It exits 0 unchanged, also with `--control`.

**Cause.** The scheduler looked only at the first connection of the name.

**Fix.** The command refuses a name that several connected workers have, or a connected worker and an absent disk. Two
workers without directories also shared one roster entry. When one joins, the scheduler now asks its namesake for a
state, and one that answers gets an entry under its name and address.

**Rejected.** Splitting the entry whenever two connections exist would leave a stale entry for each worker that is
replaced while its old connection is silent. Not built.

**Test.** `tests/http_api/deletion_log/`: `decommission_refuses_a_name_that_several_directories_have`. Fails on release
0.3.0. `crates/scheduler/src/deletion/tests/`: `two_running_namesakes_without_directories_have_an_entry_each`. Fails
with the fix removed.

**Cost.** After a disk replacement, `--absent` must precede a decommission of the running worker.
