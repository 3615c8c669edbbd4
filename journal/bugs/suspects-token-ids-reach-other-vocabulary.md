# Token ids reached a version with another vocabulary

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-token-ids-reach-other-vocabulary.py`.

**Symptom.** During a rollout, 20 of 40 prompts of ids from `/tokenize` were answered for another text.

**Cause.** Every live version of a name was a candidate. The version that `/tokenize` used also depended on the order in which a gateway had
met the workers.

**Fix.** Versions are ordered by the times of their bindings, and a request with ids in its prompt or sampling fields keeps only those with
the first one's vocabulary. The script and its control exit 0.

**Test.** `token_ids_reach_only_the_vocabulary_of_tokenize`.

**Cost.** Such requests have only the old version's capacity until its last worker leaves. While vocabularies differ, the structure of a
body without a prompt of ids is parsed once more.

**What cannot be fixed.** Ids that a client keeps beyond that departure still reach the new vocabulary. Such a request has the same bytes as one
whose ids come from the new tokenizer, which a client may run itself, so a gateway must answer both or refuse both. Refusing both for a time only
delays the wrong answer, and refusing them for good makes the name unusable with ids. Ids that name their vocabulary are no longer the model's ids.
The expected failure is `known_issue_token_ids_that_outlast_their_version_are_refused`.
