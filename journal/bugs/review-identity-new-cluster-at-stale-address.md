# A new cluster with one scheduler merged with a running one

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-new-cluster-at-stale-address.py`.

**Symptom.** A cluster with one scheduler was installed at the address of another cluster's dead third scheduler. Both gateways then
answered from both clusters' weights.

**Cause.** Two exceptions accepted a scheduler that has no log yet. Any list of one address counted as the default list, and the guard
against a much shorter list applied only to a peer with a log.

**Fix.** Only the default address counts as no list, and the guard applies without a log too.

**Test.** `a_new_cluster_with_one_scheduler_is_refused_at_one_of_three_addresses`.

**Cost.** A scheduler without a log that lists only itself is refused by nodes that list three.
