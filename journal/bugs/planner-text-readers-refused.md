# Simultaneous readers of one new text are refused

Found by an independent tester (a model), area: planner. Script: `planner-text-readers-refused.py`.

**Symptom.** On 2+3 idle workers, 16 questions on one new text of about 139,000 tokens were sent 3 ms apart. In the
tester's runs, 26 and 29 of 48 got 429 `prefill_overload`. With token ids, or with 0.3.0, none did.

**Cause.** By reading: each estimate has its own block keys, and `hold_estimate` keeps its booking until the text is
tokenized, so each reader books a cold prefill. This is a regression from the fix in
`gateway-estimate-admits-too-much.md`.

**Fix.** The first urgent step on a long text hashes it in chunks of 4 KiB, and tokenizes 64 bytes of each. The
estimate's block keys derive from the namespace and those hashes, so the scheduler sees later readers' blocks as in
flight, from any gateway. The keys never equal a prompt's, because an estimate computes nothing. The script now admits 48
of 48, and `gateway-estimate-admits-too-much` still admits 2 of 12.

**A text that is sparse at its start.** The length used to be extrapolated from the first 40 KB, so such a text was
admitted as a much shorter one. The samples now cover all of it.

**Tests.** `an_idle_cluster_admits_simultaneous_readers_of_one_new_text`, which was an expected failure;
`estimates_share_the_keys_of_a_common_prefix_within_a_namespace`; a second text in
`urgent_steps_measure_the_token_density_of_a_text`.

**Cost.** A text with over 40 KB that are not cached is hashed once more, and 2.3% of it is tokenized twice.

## A reader that arrives after the first is tokenized

**Symptom.** The script with `READER_COUNT=4 COMPOUND_COUNT=100000 INTERVAL=0.1` got 5 `prefill_overload` among 36 requests.

**Cause.** Once the first reader's prompt replaced its estimate, no booking had the estimate's keys, so a later estimate needed a second prefill.

**Fix.** A prompt's plan request carries the chain of its estimate, and its booking is found by either chain. The same script then got
no refusal among 24 requests. The trigger depends on timing, so the tests are the stronger evidence.

**Tests.** `an_estimate_shares_the_computation_of_a_prompt_that_had_the_same_estimate`, which fails without the fix, and
`the_plan_request_of_a_prompt_has_the_chain_of_its_estimate`.

**Cost.** The optional field `PlanRequest.estimate_chain` doubles the keys in such a request. A scheduler of 0.3.0 skips it.

**What remains.** An estimate shares nothing with a prompt that had no sampled estimate: one of token ids, one that the tokenizer's cache
finished within 20 ms, or one that was not sampled by then. Comparing a text with token ids needs its tokens, which take longer than a
refusal may. `an_estimate_shares_the_computation_of_a_tokenized_prompt` is expected to fail. When the first estimate is renewed or cancelled while
others wait for it, its compute time is not booked again until a prompt arrives.
