# Refused uploads caused refusals of cached prompts (partly fixed)

**Found by** a model that listed the known bugs of 0.5.0 from its code and journal.

**Symptom.** From 8 refused prompts a second on, a gateway refused the tenant's cached prompts without a plan.

**Cause.** The threshold kept a flood out of the schedulers' demand. Refused requests have since been withdrawn from that, so it only has to bound
their plans.

**Fix.** The threshold is 100 a second. Without one, a limited tenant's flood would cost the schedulers a plan for each request.

**Test.** `a_cached_prompt_that_fits_is_admitted_beside_80_refused_uploads_a_second`.
`a_cached_prompt_that_fits_is_admitted_during_a_flood_of_uploads` is an expected failure.

**Cost.** Up to 100 plans a second for each gateway and flooding tenant, instead of 8.
