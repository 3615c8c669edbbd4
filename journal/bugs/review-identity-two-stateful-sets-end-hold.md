# A rollout of both roles refused every request if one role had two StatefulSets

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-two-stateful-sets-end-hold.py`.

**Symptom.** Two sets stopped their last old prefill workers together, and requests got 503 for 23 s.

**Cause.** A new worker delayed its `/health` only if the old version had exactly one worker left in its role.

**Fix.** It does so if the old version has no more workers in that role than the new one, since each new worker can release one stop.

**Test.** `a_rollout_of_both_roles_keeps_two_old_prefill_workers_that_could_stop_together`.

**Cost.** The delay can begin when half of a role has been replaced.
