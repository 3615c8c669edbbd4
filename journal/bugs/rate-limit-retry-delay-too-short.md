# A tenant was told to retry within a second, and waited for a minute

**Found by** a model that listed the known bugs of 0.5.0 from its code and journal.

**Symptom.** `retry-after-ms` stayed under 1 s while the output limit was used up.

**Cause.** Until an answer had ended by itself, any open answer was expected to refund enough at once, also with `ignore_eos` or if all answers reach
`max_tokens`. A refusal by a receipt computed its wait for one token.

**Fix.** The delay is short only if the tokens that open answers may still refund would suffice, and it grows with the age of the newest. A refusal by
a receipt uses the request's whole need.

**Test.** `a_retry_delay_is_short_only_if_the_open_answers_can_refund_enough`.

**Cost.** None.
