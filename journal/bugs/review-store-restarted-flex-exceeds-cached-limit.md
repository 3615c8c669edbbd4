# Restarted flex responses ignored the limit of cached tokens

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-restarted-flex-exceeds-cached-limit.py`.

**Symptom.** After a gateway's kill, 30 waiting responses used 890,880 cached tokens in 35 s, with a limit of 100,000.

**Cause.** A regression of [charging a restart once](history-restarted-flex-charged-twice.md). A waiting flex request pays its cached tokens only at its start.

**Fix.** A restarted flex response pays them. The script and its control exit 0, with 3 of 30 started.

**Test.** `a_restarted_flex_response_pays_for_its_cached_tokens`, which fails without the fix.

**Cost.** One that had already started pays its cached tokens twice.
