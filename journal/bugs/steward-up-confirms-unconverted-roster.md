# `up` with fewer workers served documents whose deletion was pending on 0.2.0

**Found by** an independent tester (a model) of upgrades and the operator's tools. Script: `steward-up-confirms-unconverted-roster.py`.

**Symptom.** On 0.2.0, two of four workers miss a deletion. An upgraded `up` with only those two served the documents, and reported nothing pending.

**Cause.** `up` confirmed the roster once it had the name of every directory. The first converted directory brings all names, but not the others' deletions.

**Fix.** The status lists `unconverted_workers`, and `up` confirms nothing while one of them has a directory and is not started.

**Test.** `up_with_fewer_workers_waits_for_the_deletions_in_a_released_directory`.

**Cost.** After such a start, stored blocks are misses and deletions get a 202, until a start with every worker or `confirm-roster`.
