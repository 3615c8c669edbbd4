# Requests for an absent model withdrew a healthy gateway

**Found by** an independent tester (a model) of the operator's tools. Script: `operator-absent-model-withdraws-gateway.py`.

**Symptom.** Two requests a second for a model without workers failed 38 of 40 probes of `/health`. So did an `x-cache-epoch` with an
unknown version.

**Cause.** Every `unavailable` refusal counted as the gateway's own overload.

**Fix.** Only new requests count, and only if the schedulers list one of their versions as ready. The script and its control exit 0. So does
`--header`.

**Test.** `a_model_without_workers_is_unavailable_at_a_new_gateway_and_does_not_withdraw_it`.

**Cost.** None.
