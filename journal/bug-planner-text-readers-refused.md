# Simultaneous readers of one new text are refused (open)

Found by an independent tester (a model), area: planner. Script: `planner-text-readers-refused.py`.

**Symptom.** On 2+3 idle workers, 16 questions on one new text of about 139,000 tokens were sent 3 ms apart. In the
tester's runs, 26 and 29 of 48 got 429 `prefill_overload`. With token ids, or with 0.3.0, none did.

**Cause.** By reading: each estimate has its own block keys, and `hold_estimate` keeps its booking until the text is
tokenized, so each reader books a cold prefill. This is a regression from the fix in
`bug-gateway-estimate-admits-too-much.md`.

**Test.** `an_idle_cluster_admits_simultaneous_readers_of_one_new_text` is expected to fail. No fix was tried.
