# Simultaneous long texts at several gateways each got the whole uncached limit

**Found by** an independent tester (a model) who reviewed the fixes of rate limits, on 0.6.0 before its release. Script: the tester's `review-limits-simultaneous-texts-skip-receipts.py`.

**Symptom.** Of four texts of 130,000 tokens, up to three were admitted with a limit of 100,000.

**Cause.** Estimates had moved to the prediction entries, whose uncached tokens a receipt omitted. So nothing ordered them across gateways.

**Fix.** A receipt includes estimates again, as one of 0.5.0 does. They must not count against a prompt with a plan, so for such a prompt the gateway
caps the receipt at its own replica's total without them. That replica has every earlier charge, because the scheduler relays it before the receipt.

**Test.** `a_receipt_includes_the_estimates_up_to_its_own` and `a_receipt_counts_earlier_estimates_only_against_an_estimate`.

**Cost.** While an estimate is open, a later charge that reaches the replica before the receipt can count against an earlier one.
