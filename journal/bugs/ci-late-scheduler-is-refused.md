# The order of three schedulers' answers decided which one a node refused

**Found by** CI, in which `schedulers_that_list_only_themselves_create_no_logs_and_erase_no_block` timed out once. No release has the bug.

**Symptom.** Three schedulers without a log each listed only themselves. Each gateway and worker refused one of them for good, as "of
another cluster". When all three nodes refused a different one, no scheduler of the gateway had both worker roles, and nothing was served.
Release 0.5.0 serves in this state, and refuses deletions with the cause.

**Cause.** A node without evidence [joins the cluster of most of its addresses](../cluster-identity.md), and counts all schedulers without a
log as one cluster. The vote ended with the second answer. The third scheduler then had to share a log or a list with the first two,
which shared neither with each other.

**Fix.** The vote stays open while the node knows no log and its accepted schedulers have no common list. A common list or a log ends it as
before.

**Test.** `schedulers_without_a_log_or_a_common_list_are_all_accepted_in_any_order`. The process test now also requires that every scheduler has
both roles and the gateway, so it no longer passes by the order of the answers. It fails without the fix, and passed 15 of 15 runs with it.

**Cost.** Before a cluster has a log, a node that shares no list with its schedulers, nor they with each other, accepts a new cluster's
scheduler at a stale address. It already did unless that scheduler answered last.
