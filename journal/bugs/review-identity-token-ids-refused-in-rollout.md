# Token ids get 503 while the oldest version has one role

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-token-ids-refused-in-rollout.py`.

**Symptom.** v1's last prefill worker had stopped, and v2, with another vocabulary, served text. Ids from `/tokenize` got 503.

**Cause.** A name keeps the vocabulary of its oldest version until that version's last worker leaves.

**Fix.** None: this is open, and the docs state it. An earlier switch would give ids that clients already hold to another vocabulary, and
would also follow a short loss of one role.

**Test.** `known_issue_token_ids_are_served_while_the_oldest_version_has_one_role` is expected to fail.

**Cost.** None.
