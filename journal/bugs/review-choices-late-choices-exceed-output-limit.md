# With two versions, a stall let requests with `n` above 1 exceed the output limit

**Found by** an independent tester (a model) of the fixes to choices. It is a regression of [that fix](review-choices-late-refusal-with-two-versions.md).
Script: `review-choices-late-choices-exceed-output-limit.py`.

**Symptom.** After a stall of 200 ms, requests with `n: 16` generated 38,400 tokens against a limit of 3,200.

**Cause.** A first choice needed the output limit of all choices, but was charged only its own. So each first choice of a burst saw nearly the whole limit free,
and no limit refused the later choices.

**Fix.** The first choice is charged the predicted output and the exposure of all, which its receipt covers too. Each later choice takes its part over when it is
submitted. One that cannot be refused is charged at once, so that no other request takes that part before its plan.

**Test.** `the_output_of_all_choices_stays_charged_from_the_admission_of_the_first`.

**Cost.** Without a receipt, all choices must fit into the gateway's share of the limit, or the request gets 503.
`the_first_choice_of_several_versions_needs_the_output_limit_and_credit_of_all` expected one of two gateways to admit the whole limit, so it now has one gateway.
