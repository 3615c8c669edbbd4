# Deleted values returned if their worker of 0.3.0 was stopped until the log dropped the record

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-dropped-record-revives-values.py`.

**Symptom.** An upgraded scheduler accepts a salt's deletion. A worker of 0.3.0 saves the record and stops, and returns upgraded after the
log has dropped it. The values hit, and nothing was pending.

**Cause.** The conversion left the values their epoch, which differs from the log's only while that has the record. The first batch
truncated it before the store had compared any extent.

**Fix.** `convert_released_owner` gives them an epoch that no log has whenever the saved log covers them, as it did for a truncated record.

**Test.** `an_upgrade_applies_a_saved_record_that_the_first_batch_truncates`. No cost.
