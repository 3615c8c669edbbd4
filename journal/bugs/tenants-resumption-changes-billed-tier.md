# A repeated request moved an answer to the flex bill

**Found by** an independent tester (a model) of tenants and billing. Script: the tester's `tenants-resumption-changes-billed-tier.py`.

**Symptom.** A finished stream was repeated with its last event id and `service_tier: "flex"`. Its only bill was then flex.

**Cause.** Neither the checksum nor `answer_id` covered the tier, and the later of two completed records won.

**Fix.** The event id has the tier, so the repeat gets a 400. With a forged id it finds no lease, because the lease has a digest of its request, and records of
different tiers never merge. A resumption also takes its `answer_id` before its lookup, so a failed one no longer counts as another request. The script and its control exit 0.

**Test.** `test_a_changed_request_changes_no_bill`, which fails on 0.5.0.

**Cost.** An event id is about 15 characters longer. A stream of a model with several versions starts only after its version is chosen.
