# Resuming one of 16 choices replaced their bill

**Found by** an independent tester (a model) of tenants and billing. Script: the tester's `tenants-resumption-with-fewer-choices-lowers-bill.py`.

**Symptom.** A client had received 2,404 tokens, resumed with `n: 1` and a shortened id, and was billed 200.

**Cause.** `n` was compared only with the id's own positions, so both requests had one `answer_id`.

**Fix.** As [for the tier](tenants-resumption-changes-billed-tier.md). Usage records have `choice_count`. The script and its control exit 0.

**Test.** `test_a_changed_request_changes_no_bill`, which fails on 0.5.0.

**Cost.** One field in a usage record, which belongs to the key by which records merge.
