# Two bugs that flaky tests showed

The developers found both by repeating the process tests on starved cores. [The late refusal](credit-ignores-prefill-time.md) is fixed. So is the other: a session moved to the other version of a rollout
if its gateway stalled for 20 ms while it prepared a text prompt.

**Causes.** The estimate of a text has no keys until it is sampled, and a short text is never sampled, so the scheduler saw a new session.
From 30 ms on, credit also admitted the request to the version with the largest share, whatever its plan then said.

**Fix.** A request with several versions gets no estimate while a quick step would give it keys or finish it. With credit it waits up to 200 ms for that step.
A request on credit is admitted at its cutoff as before, but keeps all versions until workers accept a plan. So it also survives the
stop of the credited version, which could fail it with 502.

**Tests.** `crates/gateway/src/http/completion/versions.rs`: `a_text_for_several_versions_has_no_estimate_without_keys`.
`crates/gateway/src/requests/tests/versions.rs`: `a_request_that_is_admitted_on_credit_gets_the_version_of_its_late_plan` and the two after it.
They replace `a_late_plan_for_another_version_than_the_credited_one_reserves_nothing`, which required the version of the credit.
`a_session_keeps_its_version_although...` checks every session again.

**Cost.** Without credit, a gateway that cannot run that step within the cutoff refuses the request with `gateway_overload`.
A background response on credit is created only once it has a plan.
