# A stream of 0.4.0 could not be continued on a named model

Found by an independent tester (a model) of the operator's tools. Script: `operator-upgrade-refuses-continuation`.

Every continuation got 503 "another deployment".

**Cause.** An `x-cache-epoch` without a deployment meant the default one, but 0.4.0 named none at all.

**Fix.** Such a header selects its model's only version. That would join two versions' tokens after a rollout away from the default
deployment, so it does not apply if the default label is bound to that deployment, or was ever released.
Always naming the deployment was rejected, because a gateway of 0.5.0 refuses that header for the default one.

**Tests.** `tests/python/test_upgrade.py`: `test_a_cache_epoch_of_0_4_0_continues_on_a_named_model`. `crates/gateway/src/models/discovery.rs`:
`an_epoch_without_a_deployment_is_of_the_only_version_unless_the_default_one_has_run`.
