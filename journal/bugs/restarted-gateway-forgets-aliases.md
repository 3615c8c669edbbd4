# A restarted gateway gave 404 for an alias or adapter of a model without workers

A known issue of 0.6.0 before its release.

**Cause.** The traffic rules had only the labels, and the other names came from workers.

**Fix.** A gateway that loads a deployment adds its aliases and adapters to the rules. In its first hour, a gateway gives 503 for those of a bound label without workers.

**Test.** `tests/http_api/traffic_rules.rs`: `a_new_gateway_knows_the_alias_of_a_model_without_workers`, which was an expected failure.
