# A stale scheduler address gave answers from another cluster's weights

**Found by** an independent tester (a model) of suspected bugs. Script: `suspects-stale-address-serves-other-cluster.py`.

**Symptom.** While one address led to a staging scheduler, 19 of 20 production requests got staging's answer. Afterwards all got 503,
because the gateway had relayed staging's binding of the label.

**Cause.** No handshake identified a cluster.

**Fix.** That of [the merged logs](suspects-stale-address-joins-two-clusters.md). The script and its control exit 0, with 100 of 100 right answers.

**Test.** `every_role_refuses_a_listed_scheduler_of_another_cluster`.

**Cost.** See that entry.
