# `decommission` handed over eight pool values a second

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-decommission-eight-values-a-second.py`.

**Symptom.** With 35840 bytes a token, 2 GB of DRAM and 8 GB of SSD, an idle worker needed 50 s to hand 370 values of 100 KB
to nearly empty receivers. On 0.3.0 it took 3 s.

**Cause.** A receiver delayed each reply by 2 s while its headroom was low. The headroom here is all of DRAM, so any
bookkeeping made it low for ever.

**Fix.** A reply waits only if, in addition, some copy is unwritten and over half of DRAM cannot be freed. A worker's open
offers take at most a quarter of its DRAM.

**Test.** `a_nearly_empty_receiver_replies_at_once_although_its_headroom_is_all_of_dram`, which fails without the fix. The
script and its control exit 0.

**Cost.** None.
