# The deadline of a large gzip request was misjudged

**Found by** an independent tester (a model), area: refill. Script: `refill-gzip-deadline-misjudged.py`.

**Symptom.** Send a million ids in gzip to an idle cluster of 1+1 workers. A cached prompt with 4 tokens in 2 s got 429 `deadline_too_short`.
A cached one with 4,000 tokens in 8 s, or an uncached one with 4 tokens in 5 s, got 504 after 50 ms in place of 429.

**Cause.** A regression from the estimate in `slow-body-refused-late.md`, which had neither the prompt's keys nor its `max_tokens`.

**Fix.** The estimate is reverted, because the options may follow the prompt. In the script, the first request now completes in 0.12 s, and the others get 429
`deadline_too_short`. The control passes too.

**Tests.** `a_cached_gzip_prompt_is_planned_as_cached_and_with_its_max_tokens` and `an_uncached_gzip_prompt_with_an_infeasible_deadline_is_refused`. Both fail without the fix.

**Cost.** The script's refusals take 50 to 60 ms from the start of the request, against 30 ms with the estimate.
