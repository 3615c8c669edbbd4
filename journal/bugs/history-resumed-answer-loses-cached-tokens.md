# A resumed answer was billed as uncached if its prefill found more blocks than its plan

**Found by** an independent tester (a model), area: histories under faults. Script: `history-resumed-answer-loses-cached-tokens.py`.

**Symptom.** Of 32 simultaneous questions about a new document, 6 to 12 reported 0 cached tokens instead of 47,616 once another gateway had attached. The
bill took the lower count. Release 0.5.0 has it too.

**Cause.** The lease counted the whole planned prefill as computed, even after every prefill worker had reported less.

**Fix.** At the activation, the lease gets the reported count.

**Test.** `a_lease_has_the_hits_that_its_plan_did_not_expect`, which fails without the fix.

**Cost.** None. A gateway that attaches during the prefill still has only the plan's count.
