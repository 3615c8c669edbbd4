# A deletion during SSD reads raised `checksum_failures_total`

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-erasure-counts-as-corruption.py`.

**Symptom.** Six deletions counted 28 failures without any fault, which fires the Helm chart's alert.

**Cause.** A round erases the slots of an extent whose pins outlast its wait, and the queued reads of those slots then fail.

**Fix.** The failed read of such an extent does not count, like that of a lost drive.

**Tests.** `a_lasting_pin_keeps_only_its_dram_and_delays_no_later_deletion` checks the store's condition. Only the script
checks the counter.

**Cost.** Real corruption of such an extent is not counted.
