# Waiting flex requests made a tenant's other requests get 429

**Found by** an independent tester (a model) who reviewed the fixes of rate limits, on 0.6.0 before its release. Script: the tester's `review-limits-waiting-flex-refuses-ordinary-requests.py`.

**Symptom.** With 12 waiting flex responses, every chat was refused although 97% of the output limit remained.

**Cause.** The [bound on exposure](tenants-short-answers-disable-output-limit.md) counted a flex request from its admission. It can wait for minutes, and no
answer ended that could have raised the bound.

**Fix.** Flex requests have no exposure, which undoes that bound for them. Counting them from their start was not built: a queue would refill the bound
at once, and exclude the other requests in the same way. A bound of their own would delay admitted requests, which then can fail.

**Test.** `flex_requests_without_output_exclude_no_request_that_fits`.

**Cost.** As in 0.5.0, a burst of long flex answers after short answers can exceed the output limit.
`long_flex_answers_stay_within_the_limit_after_short_answers` is an expected failure. The tester also saw 3 of 75 steady chats refused for exposure at
40% of a limit of 40,000, in one run. That is a cost of the bound, and is unchanged.
