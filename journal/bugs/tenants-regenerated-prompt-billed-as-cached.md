# A regenerated prompt was billed as cached

**Found by** an independent tester (a model) of tenants and billing. Script: the tester's `tenants-regenerated-prompt-billed-as-cached.py`.

**Symptom.** A gateway and a decode worker were killed. The resumed stream was billed 99,840 of 100,000 new tokens as cached.

**Cause.** The regeneration hit the first prefill, and only the killed gateway's record would have had the first count.

**Fix.** Event ids carry the count, and a regeneration reports no more. A background response that starts again is limited by the count of its first plan. The script and its control exit 0.

**Test.** `test_a_regenerated_prompt_is_billed_as_uncached_and_once`, which fails on 0.5.0.

**Cost.** Up to 5 bytes in an event id. A background response that was admitted on an estimate and starts again before any attempt can report too few cached tokens.
One that was admitted without a plan [reported too many](history-restarted-response-billed-as-cached.md).
