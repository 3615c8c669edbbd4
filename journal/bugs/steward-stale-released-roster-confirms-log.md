# An outdated roster of 0.2.0 confirmed the new log

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-stale-released-roster-confirms-log.py`.

**Symptom.** On 0.2.0, two workers stop, two others join, and a deletion gets a 202. After the upgrade, only the first two start. The deleted documents hit, and a new deletion got a 200 without the other two.

**Cause.** A new log confirmed itself once every directory on the adopted rosters had joined. Those rosters can be outdated.

**Fix.** It does so only if a roster came from a worker that this scheduler saw running 0.2.0. Otherwise the answer is 202 until `confirm-roster`. Test: the last assertion of `a_converted_directory_waits_for_the_deletions_of_the_others`, which required the opposite.

**What failed.** Removing the confirmation altogether left every rolling upgrade at 202, which `deletions/operator-upgrade-on-full-volume.py` showed.
Test: `a_rolling_upgrade_confirms_the_roster_once_every_directory_has_joined`. A worker with an outdated roster that is started on 0.2.0 is still trusted, as 0.2.0 trusts it.

**Still open.** The documents hit until one of the other workers joins. The first two directories equal those of a cluster that never had another worker, whose blocks must hit.
No exact fix exists: the deletion precedes the upgrade, and schedulers and gateways of 0.2.0 save nothing, so only the stopped workers have a trace of it.
The only safe rule would make all stored blocks misses after every such upgrade, until `confirm-roster`.
Expected failure: `converted_directories_wait_for_the_deletion_of_a_worker_that_their_rosters_lack`.

**Cost.** A stop-and-start upgrade from 0.2.0 without `kvfleet up` needs `confirm-roster`, like one from 0.1.0.
