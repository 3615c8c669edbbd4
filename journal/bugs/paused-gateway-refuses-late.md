# A paused gateway without credit refuses late (K19, open)

Found by the project's measurements (`late-refusals.md`), and confirmed by an independent tester (a model).

**Symptom.** In the gateway's state machine, a request that arrives at the start of a 200 ms pause is refused after 200 ms.

**Cause.** The cutoff has passed when the gateway resumes, and only credit can admit a request then. The HTTP threads
apply the same rule in `should_shed_request`, so a fix must change both.

**Test.** `a_paused_gateway_without_credit_refuses_nothing_after_50_milliseconds` is expected to fail.
