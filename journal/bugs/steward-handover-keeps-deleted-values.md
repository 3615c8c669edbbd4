# Upgraded workers took deleted pool values in a handover from 0.3.0

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-handover-keeps-deleted-values.py`.

**Symptom.** Delete a salt through a scheduler of 0.3.0, and decommission a worker of 0.3.0. Its values that were not of the model's size reached upgraded workers and hit.

**Cause.** `convert_released_run` gave them `UNKNOWN_SALT` with the present epoch, and `is_run_obsolete` applies such a record only to `AMBIGUOUS_SALT`.

**Fix.** They stay ambiguous while the log has such a record of their tenant.

**Test.** `a_released_schedulers_deletion_covers_the_handover_of_a_released_worker`.

**Cost.** That decommission also drops the tenant's values that were stored after the deletion, as documented.
