# A returning version took the token ids of its successor

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-returning-version-takes-token-ids.py`.

**Symptom.** After v1 had left, clients got ids from v2. Two v1 workers started again, and answered 20 of 20 requests with those ids.

**Cause.** Versions were ordered by the first binding of their labels, which a departure does not end.

**Fix.** Gateways [rank a departed label](../traffic-rule-order.md) after the running versions of its model.

**Test.** `a_returning_version_does_not_change_the_vocabulary`.

**Cost.** The traffic rules have one more map, which 0.5.0 skips.
