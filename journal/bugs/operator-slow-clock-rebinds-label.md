# An empty scheduler with a slow clock gave a label to other weights

**Found by** an independent tester (a model) of the operator's tools. Script: `operator-slow-clock-rebinds-label.py`.

**Symptom.** A standby restarted on an empty disk, 10 minutes slow. A refused worker reached it first, and its weights took the label in the
whole cluster.

**Cause.** The scheduler bound the label before it had heard from any node, and the earliest wall-clock time won the merge. A scheduler with
an old disk could do the same.

**Fix.** A scheduler without rules learns them first, and a binding is [provisional until a majority has saved
it](../traffic-rule-order.md). The script and its control exit 0.

**Test.** `a_scheduler_without_a_majority_takes_no_label_from_its_owner_with_a_slow_clock`.

**Cost.** A new cluster serves labels other than the schedulers' own only once a majority of them runs.
