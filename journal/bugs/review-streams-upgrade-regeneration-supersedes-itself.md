# With workers of 0.5.0, a second regeneration was superseded by the first

**Found by** an independent tester (a model) of the changes to resumed streams, before their release. Script: the tester's `review-streams-upgrade-regeneration-supersedes-itself.py`.

**Symptom.** 23 of 24 streams got `stream_superseded` without a fault.

**Cause.** Those workers report no fencing tokens, so each regeneration drew its token from the same range.

**Fix.** The token also grows with the stream's age.

**Test.** `a_later_regeneration_has_a_higher_token_with_or_without_a_report`.

**Cost.** While all workers have 0.5.0, the order depends on the gateways' wall clocks.
