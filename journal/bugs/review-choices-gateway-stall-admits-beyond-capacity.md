# With two versions, a gateway's stall admitted choices without any check

**Found by** an independent tester (a model) of the fixes to choices. It is a regression of [that fix](review-choices-late-refusal-with-two-versions.md).
Script: `review-choices-gateway-stall-admits-beyond-capacity.py`.

**Symptom.** After a pause of 200 ms, a gateway admitted 40 requests with `n: 16` where 2 or 3 fit. 30 of them got 504, and another tenant was refused.

**Cause.** Later choices were exempt from admission whenever they were late. After a stall of the gateway, the first choice can get a plan, which books only itself.

**Fix.** They are exempt only if the first choice has taken the credit of all.

**Tests.** `a_paused_gateway_admits_no_choices_beyond_the_decode_memory_of_two_versions` and `an_admission_says_whether_credit_covers_the_later_choices`.

**Cost.** After a gateway's stall they can be refused late again, like any request.
