# Values on a worker of 0.3.0 survived a salt's deletion

Found by an independent tester (a model) of retention. Script: `finds/retention-mixed-release-values-survive-deletion.py`.

A client of 0.3.0 stores values, and all nodes but one worker are upgraded. Either that worker is decommissioned and a salt is then
deleted, or the salt is deleted and the worker is then upgraded. The answer was 200, but 17 of 40 values remained.

**Cause.** Salt 0 was converted only at a start, so not in a handover. That conversion also assumed that the saved log had no
record whose blocks remained, but 0.3.0 saves and confirms a salt's record without erasing values.

**Fix.** Issuers of this release have a fixed value in their top 16 bits, so every node can tell which records promise to cover
such values. One function, `convert_released_owner`, applies those records at recovery and to handovers from 0.3.0.
A scheduler does not count that worker's confirmation of such a record, so the answer is 202 until the worker is upgraded or
decommissioned, and lookups omit its values of the tenant.

**Rejected.** A flag in the record is lost when a node of 0.3.0 saves it. Applying every retained record at the upgrade would
erase values that were stored after a deletion of 0.3.0. A 503 would refuse deletions for the whole upgrade.

For the deletions that a scheduler of 0.3.0 accepts, see `released-schedulers-deletion-misses-values.md`.

**Tests.** `an_upgrade_applies_the_new_schedulers_records_that_the_old_worker_has_saved` (store),
`a_salts_deletion_covers_the_unsalted_blocks_that_release_0_3_0_hands_over` (worker) and
`a_worker_of_release_0_3_0_confirms_no_deletion_of_a_salt` (scheduler).

**Cost.** An issuer has 48 random bits. One in 65,536 issuers of 0.3.0 has the tag by chance, which erases more than necessary.
Two new message fields. After a salt's deletion, later deletions can also get 202 while a worker runs 0.3.0, and what that worker
stores without a salt for the tenant is erased at its upgrade.
