# A pause of a version's workers switched its name's vocabulary

Found by an independent tester (a model) with the history checker. Script: `history-outage-switches-vocabulary`.

After a pause of 45 s, v2 answered 20 of 20 prompts with the ids of v1.

**Cause.** A gateway took every label that no scheduler listed for departed, and raised its rank in the saved rules. A crash of the
workers, or a restart of the cluster in which v2 loaded first, had the same effect.

**Fix.** Schedulers mark a version as present in the traffic rules when it serves beside another. They clear that when all of its workers have
drained, or its last one returns with another version. Gateways add its vocabulary's digest, and keep its rank while it is present. So even a restarted gateway
refuses ids only if the vocabularies differ. The script now has 0 of 20.

**Rejected.** Marking departures alone would refuse ids after the whole cluster restarts with a new version, because no scheduler sees those exits.
Marking outages alone would miss a power loss.

**Tests.** `crates/scheduler/tests/versions.rs`: `a_version_leaves_by_a_drain_or_a_replacement_but_not_by_an_outage`.
`crates/gateway/src/models/discovery.rs`: `a_version_keeps_the_vocabulary_of_its_name_until_it_has_left`.

**Cost.** If a version's last workers are killed and not replaced, and the vocabularies differ, token ids
get 503 until the label is released. The error names that command.

## Its review

An independent tester (a model) found two regressions.

- `review-vocabulary-crashed-canary-blocks-later-rollout.py`: a canary that had crashed kept its rank, and got the name's vocabulary at the next rollout.
  A version without workers now keeps its rank only while no older one runs. The test is `a_canary_without_workers_ranks_after_a_later_version`.
- `review-vocabulary-crashed-version-blocks-alias-and-replacement.py` has [its own entry](review-crashed-version-blocks-alias-and-replacement.md).
