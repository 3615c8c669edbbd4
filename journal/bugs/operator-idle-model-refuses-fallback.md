# An idle model refused a prompt that an overloaded one had refused

Found by an independent tester (a model) of the operator's tools. Script: `operator-idle-model-refuses-fallback`.

Over half of the fallbacks with a prompt of under one block got `over_fair_share` from the gateway.

**Cause.** Neither the retry fingerprint of such a prompt nor the record of shedding named the model. The record of an outage did not
either, so one model's outage lengthened another's retry delays, and the other's plans reset its own.

**Fix.** All three are keyed by deployment. The script has 0 refusals in 702 requests.

**Tests.** `crates/gateway/src/requests/tests/client_retries.rs`: `a_prompt_that_one_model_has_shed_is_a_first_attempt_for_another` and
`each_model_has_its_own_outage`. They replace the expected failure on real processes, which takes a minute when it passes.
