# A prompt beyond one version's context limit got 502 after its admission

An independent tester (a model) saw three such answers in a rollout of 0.5.0.

**Cause.** Its estimate was admitted for the version that then rejected the text. The gateway submitted it to the other version as a new
request, and turned a refusal into a failure.

**Fix.** It is submitted as admitted, like a flex request that changes its version, and waits for workers.

**Test.** `tests/http_api/deployments.rs`: `a_text_that_its_admitted_version_rejects_waits_for_the_workers_of_the_other`.

**Cost.** The other version cannot shed such a request, although its admission has not counted it.
