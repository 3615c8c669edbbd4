# A canary share cut the old version's drains short

Found by an independent tester (a model) of the operator's tools. Script: `operator-canary-share-cuts-drain`.

With the new version at 5%, or with only prefill workers, a replaced worker exited after 5 s, and 3 of 8 answers got 504.

**Cause.** A drain was extended only for a version that was not the sessions' destination. In both cases the old version is the
destination. The first workers of an undone rollout had the same defect.

**Fix.** A drain is extended whenever another version of the model has a serving worker. The script's worker drains for 38 s, and no answer fails.

**Tests.** `crates/scheduler/tests/versions.rs`: `no_share_shortens_the_drain_of_either_version` and
`a_drain_is_extended_from_the_first_worker_of_another_version`. They replace the expected failure on real processes, which waited for 15 s.
`the_last_workers_of_a_replaced_version...` required that the new version's drain is not extended, and now requires 60 s.

**Cost.** A worker of the new version can also take 60 s to restart during a rollout. The very first worker that a rollout replaces
still has an ordinary drain, since no scheduler knows of the rollout yet.
