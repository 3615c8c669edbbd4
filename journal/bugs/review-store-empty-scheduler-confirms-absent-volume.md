# A scheduler with an empty disk confirmed an absent volume as a new store

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-empty-scheduler-confirms-absent-volume.py`.

**Symptom.** A gateway started before its mount, and first reached a scheduler with a new disk. Writes got 200, and the mount hid them.

**Cause.** Any heartbeat counted as proof that the path was unused.

**Fix.** The heartbeat has `lacks_rules` until the scheduler has rules from its disk or another node, or a majority has answered. The script and its control exit 0.

**Tests.** `a_scheduler_that_lacks_the_rules_confirms_no_new_store` and `the_heartbeat_of_a_scheduler_with_an_empty_disk_says_that_it_lacks_the_rules`.
Both fail without the fix.

**Cost.** A new field, which 0.5.0 skips. In a new cluster, the first write to a new directory needs a majority of the schedulers.

**Open.** A scheduler whose disk predates the store's first write still confirms it. So does one that has saved only its own provisional binding and then
restarts, as the same tester found: `known_issue_a_scheduler_with_an_empty_disk_still_lacks_the_rules_after_a_restart`. No fix has been tried for either.
