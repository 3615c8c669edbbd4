# A cached text took the tenant's uncached limit while it was tokenized

**Found by** an independent tester (a model) of clients. Script: the tester's `clients-cached-follow-up-blocks-tenant.py`.

**Symptom.** While a cached text of 1.6 MB was tokenized, the tenant's one-token requests got `rate_limit_exceeded` and were told to wait for 58 s.

**Cause.** An estimate was charged as uncached until its exact plan, and that charge was taken to last for the whole window.

**Fix.** The tokens of an estimate, and of a prompt that is admitted on credit, go into the prediction entry. They count only against other such
prompts, whose retry delay is under a second. Not counting them at all would admit any number of uncached uploads at once. The script has no refusal.

**Test.** `an_estimate_excludes_only_other_estimates_and_only_until_its_plan`, and
`test_a_cached_text_is_not_charged_as_uncached_while_it_is_tokenized`, which was an expected failure.
`simultaneous_estimates_that_may_be_cached_are_admitted` is an expected failure for what remains.

**Cost.** Other requests can use the remainder while an uncached text is tokenized, so the limit can be exceeded by that text. Receipts do not order
estimates.
