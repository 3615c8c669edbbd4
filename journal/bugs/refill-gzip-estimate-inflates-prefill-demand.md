# Cached gzip prompts moved decode workers to prefill

**Found by** an independent tester (a model), area: refill. Script: `refill-gzip-estimate-inflates-prefill-demand.py`.

**Symptom.** Six elastic workers serve 10 requests a second, of 100,000 cached and 400 output tokens. Add one request a second with a cached
prompt of a million ids in gzip. In the tester's runs of 70 s, 2+4 workers became 4+2, `needed_workers` rose from 5 to 11, and about 190 of the 700
other requests got `decode_overload`.

**Cause.** A regression from the estimate in `slow-body-refused-late.md`. It had no keys, so each counted as about 6 s of prefill.

**Fix.** The estimate is reverted; that file has the alternatives. The script and its control keep 2+4 workers and `needed_workers` 5, and all requests complete.
Estimates of text had the same defect: see `text-estimate-inflates-prefill-demand.md`.

**Tests.** `a_cached_gzip_prompt_is_planned_as_cached_and_with_its_max_tokens` and `an_invalid_gzip_body_submits_no_estimate`. Both fail without the fix.

**Cost.** The refusal of such a body can take over 50 ms again.
