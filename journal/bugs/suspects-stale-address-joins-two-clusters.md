# A stale scheduler address merged the deletion logs of two clusters

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-stale-address-joins-two-clusters.py`.

**Symptom.** For 5 s one scheduler's address led to a scheduler of another cluster. Afterwards one cluster's deletions got 503 and the
other's 202, and a salt that only the first had deleted had lost its blocks in the second.

**Cause.** No handshake identified a cluster, and the merge that is meant for a returning old log took the other cluster's.

**Fix.** A dialer [checks the cluster](../cluster-identity.md) of each scheduler and worker before it confirms the connection. The script and
its control exit 0.

**Test.** `every_role_refuses_a_listed_scheduler_of_another_cluster`, and the unit tests of `cluster_identity.rs`.

**Cost.** One optional field in the handshake. A node whose list has no address in common with the schedulers' needs a majority of them
to be running when it starts.
