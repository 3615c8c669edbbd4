# A restarted background response was charged twice

**Found by** an independent tester (a model), area: the history of requests. Script: `history-restarted-flex-charged-twice.py`.

**Symptom.** A gateway was killed with 60 waiting flex responses of a tenant with `requests_per_minute = 100`. After their restart no request remained, instead of 39.

**Cause.** The restart was charged like a change of version, whose first request is refunded. A killed gateway refunds nothing.

**Fix.** A restart pays only for its output. The script and its control exit 0.

**Test.** `a_restarted_background_response_pays_neither_for_its_request_nor_for_its_prompt`.

**Cost.** By the code, a response that never started and that a running gateway leaves to another is refunded there, so its request and prompt do not count.

**Not changed.** The tester also measured that an adoption takes the tokens that were generated without a gateway as paid: 2,882 of 4,000 counted.

**Without the fix.** The test first passed with the fix reverted, because its request never got the plan that leads to the charge. It now gets one, and fails then.
The fix also had a [regression](review-store-restarted-flex-exceeds-cached-limit.md).
