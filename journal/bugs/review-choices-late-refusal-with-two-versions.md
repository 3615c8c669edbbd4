# With several deployments, `n` above 1 was refused late

**Found by** an independent tester (a model) of the last fixes, and by the history checker in seeds 41025, 42003 and 42011, at a gateway that was cut off.

**Symptom.** No scheduler answered for over 400 ms. A request with `n: 2` got `gateway_overload` after 0.4 to 2.7 s, although P3 promises 50 ms.

**Cause.** The first choice's admission on credit waits for its version. `submit_choices` then opened the others with the old arrival
time, which was past their cutoff.

**Fix.** Choices that are opened over 40 ms after the arrival are admitted by the first one's admission. So that they escape no limit, a first
choice with several versions needs the output limit of all, and is charged the credit of all. The script and its control exit 0: 5 of 5 requests fail
with 502 in a pause of 1 s, as with one version, and 5 of 5 complete in pauses of 0.2 and 0.35 s.

**Tests.** `choices_that_are_admitted_on_credit_for_two_versions_are_not_refused_later` and
`the_first_choice_of_several_versions_needs_the_output_limit_and_credit_of_all`.

**Its review** found two regressions, in [the output limit](review-choices-late-choices-exceed-output-limit.md) and
[after a gateway's stall](review-choices-gateway-stall-admits-beyond-capacity.md).
