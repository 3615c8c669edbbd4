# A short outage during a decommission dropped blocks

**Found by** an independent tester (a model) in the area of operators' tools.

**Symptom.** Put 7,200 values, restart a worker so that its share is only on SSD, and decommission it. After 1.5 s,
pause all other workers for 6 s, or kill the schedulers and start them 6 s apart. Up to 336 values were lost.

**Cause.** A run was dropped after 12 offers, about 4 s, whatever the reason for the refusals.

**Fix.** A run is offered for 20 s. That time starts again whenever the worker has no scheduler or is unverified.

**Tests.** `handover::a_decommission_loses_no_run_in_a_short_outage`, which fails without the fix.

**Result.** The tester's script exits 0 with either fault and as a control, and loses 0 of 7,200 values.

The tester's script is `operator-decommission-drops-blocks-in-outage.py`.
