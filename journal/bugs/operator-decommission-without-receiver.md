# `decommission --force` of the last worker took 4.6 s for every 16 runs

**Found by** an independent tester (a model) in the area of operators' tools. Script:
`crashes-and-hangs/operator-decommission-without-receiver.py`.

**Symptom.** With 600 documents the command still ran after 60 s.

**Cause.** Each run went through all of its attempts, although none had been taken.

**Fix.** Once no run has been taken for 25 s and none is with a slow receiver, the rest is dropped. A first version gave
up after 14 s, which would have made `operator-decommission-drops-blocks-in-outage.md` worse. The worker cannot tell
a missing receiver from a paused one.

**Tests.** `handover::a_decommission_without_a_receiver_ends_whatever_the_number_of_runs`, which fails without the fix.
The script and its control exit 0.

**Cost.** If all receivers are unavailable for over 25 s, the remaining blocks are lost from the cache.

**Ruled out.** K24, a decommission of 37 s after a receiver's crash, is the 35 s timeout that `handover-failures.md`
fixed and measured. With 2+3 workers and 30 prompts, one receiver was paused just before the command, and then killed or
left paused. The command took 36.8 and 36.7 s on 0.2.0, and 1.8 s both times on 0.3.0.

**Result.** The script's command now ends after 27.3 s.
