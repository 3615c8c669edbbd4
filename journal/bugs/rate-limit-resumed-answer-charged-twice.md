# The answer of a killed gateway was charged twice

**Found by** a model that listed the known bugs of 0.5.0 from its code and journal.

**Symptom.** After a gateway was killed and its stream was resumed, the rest of the answer counted twice for a minute.

**Cause.** Only its writer could refund a prediction.

**Fix.** Another gateway's predictions count only for 3 s after their last report: see [the
design](../rate-limits.md#output-is-charged-to-the-answer).

**Test.** `the_answer_of_a_killed_gateway_is_charged_once`. `the_prediction_of_a_waiting_answer_counts_while_its_gateway_runs` guards the reports, and
`a_resumed_answer_never_counts_twice` is an expected failure for the 3 s.

**Cost.** A tenant with an output limit has twice as many ledger entries and updates. If an answer is resumed after over 3 s, new requests may have
taken its share.
