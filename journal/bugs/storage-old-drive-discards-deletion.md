# A drive of an earlier log made a worker discard the only record of a deletion

**Found by** an independent tester (a model) in the area of storage. Script: `storage-old-drive-discards-deletion.py`.

**Symptom.** The schedulers were rolled back while a deletion was pending. The one worker with its record started with a
drive of an earlier log first, and 8 to 11 of 12 deleted documents hit. Deletion seed 57008201 had shown the same.

**Cause.** A starting store kept only the log of most drives. When the schedulers replaced that, it started from an
empty one.

**Fix.** The store keeps the other logs in memory until it is verified, before which it rewrites no log file. If the
schedulers' log is one of them, the store continues from it. The scheduler then verifies the worker again and pulls the
records. The worker also reports the other logs' ids, so a minority of drives from another log makes the roster
unconfirmed, as a single such drive does.

**Tests.** `a_record_on_one_drive_is_recovered_beside_two_drives_of_an_earlier_log` (the seed),
`a_record_on_an_outvoted_drive_survives_crashes_until_its_cluster_verifies_the_worker` and
`a_minority_of_drives_from_another_log_makes_the_roster_unconfirmed`.

**Cost.** An optional field in the worker's state. Adding a drive of another cluster to a worker needs `confirm-roster`.
