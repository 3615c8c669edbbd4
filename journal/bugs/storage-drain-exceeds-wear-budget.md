# A drain exceeded the wear budget with small blocks

**Found by** an independent tester (a model) in the area of storage. Script: `storage-drain-exceeds-wear-budget.py`.

**Symptom.** With blocks or values of 256 bytes, the slot files grew to 1.37 times the budget.

**Cause.** A write was limited by its payload. Its records were charged up to a second later.

**Fix.** The store limits and charges a write with its records.

**Tests.** `a_directory_keeps_its_used_budget_which_delays_no_erasure`, which had expected the payloads alone to fill
the budget.

**Cost.** None.
