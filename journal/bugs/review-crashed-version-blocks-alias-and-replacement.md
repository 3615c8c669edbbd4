# A crashed version blocked token ids for another version's alias, and after its own replacement

**Found by** an independent tester (a model) of the fixes to vocabularies. It is a regression of [that fix](history-outage-switches-vocabulary.md).
Script: `review-vocabulary-crashed-version-blocks-alias-and-replacement.py`.

**Symptom.** The workers of v1 were killed and stayed away for 35 s. A restarted gateway gave 503 for token ids to an alias that only v2 had, and
every gateway gave 503 for the model's name even after those workers had returned with v2.

**Cause.** A gateway without v1's description took every alias of the model for one of v1. A scheduler recognized a replacement only by the
old worker's entry, which it removes after 30 s.

**Fix.** A gateway uses the aliases in the traffic rules, to which it now also adds those of its own `[model]`. A scheduler ends a version's presence
when a worker of another label replaces the last of its lost workers, by name ([at first also by address](review-vocabulary-reused-address-releases-crashed-version.md)). That list survives a restart of the scheduler.
The script, `history-outage-switches-vocabulary.py` and `review-vocabulary-crashed-canary-blocks-later-rollout.py` exit 0, also with `--control`.

**Tests.** `a_version_without_workers_keeps_the_vocabulary_of_only_its_own_aliases` and
`a_crashed_version_leaves_when_its_last_lost_worker_returns_with_another`.

**What remains.** Workers with new names replace none, because the old ones may only be paused. A scheduler forgets a lost worker
after a day. Both cases need `--release-label`.
