# A scheduler of 0.3.0 made a pending salt's deletion look complete

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-old-scheduler-confirms-pending-deletion.py`.

**Symptom.** An upgraded scheduler accepts a salt's deletion while another runs 0.3.0. A worker of 0.3.0 then stops. `GET /v1/cache` said `pending: false`, although that worker had the values.

**Cause.** The old scheduler saved the worker's whole count in the roster, and entries merge by maximum.

**Fix.** An upgraded scheduler sets `is_count_limited` with each count, which 0.3.0 drops. A count without it is limited to what a worker of 0.3.0 can confirm.

**Test.** `a_count_from_a_scheduler_of_release_0_3_0_confirms_no_deletion_of_a_salt`.

**Cost.** One field in a roster entry, which 0.3.0 skips. An upgraded worker whose last count is from such a scheduler can count as unconfirmed until it returns.

**What stays.** If the scheduler of 0.3.0 itself answers `GET /v1/cache`, it takes the confirmation of a worker of 0.3.0 as complete, and says `pending: false`.
That was read from its source, and not run. The gateways are upgraded last, so only code of 0.3.0 computes and sends that answer, and no test of this release can show it.
