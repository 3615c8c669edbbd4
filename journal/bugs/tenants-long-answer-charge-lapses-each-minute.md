# The charge of a long answer lapsed once a minute

**Found by** an independent tester (a model) of tenants. Script: the tester's `tenants-long-answer-charge-lapses-each-minute.py`.

**Symptom.** A second answer was admitted 60.0 s after the first, which still ran, and the tenant got 181% of its limit.

**Cause.** The charge moved to a new entry at the first report after its own had expired, up to 250 ms later.

**Fix.** It moves 250 to 500 ms before the expiry, and the same report removes it from the old entry. The script admits one answer, with 4,987 tokens
in 60 s.

**Test.** `a_long_answer_counts_once_at_every_gateway_while_its_charge_is_renewed`.

**Cost.** None.
