# A restarted gateway gave 404 for a model that was briefly down

**Found by** an independent tester (a model) of the operator's tools. Script: `operator-restarted-gateway-404-for-absent-model.py`.

**Symptom.** Seconds after the loss of a model's workers, a running gateway gave 503 and a restarted one a 404 that clients do not retry.

**Cause.** Only each gateway's memory had the departed names.

**Fix.** In its first hour, a gateway gives 503 for the name of every bound label. The script and its control exit 0. Bindings do not list
aliases and adapters, so those still get 404 there.

**Test.** `a_model_without_workers_is_unavailable_at_a_new_gateway_and_does_not_withdraw_it`.

**Cost.** A retired model gets 503 for an hour after each start of a gateway, until its label is released.
