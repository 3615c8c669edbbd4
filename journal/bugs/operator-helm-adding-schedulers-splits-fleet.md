# Going from one scheduler to three split the fleet

**Found by** an independent tester (a model), area: the operator's tools. Script:
`operator-helm-adding-schedulers-splits-fleet.py`.

**Symptom.** New gateways reached 2 of 12 workers, every document missed, and deletions got 503, until the first scheduler was
replaced.

**Cause.** A node without a log [refused a scheduler](../cluster-identity.md) whose list was under half as long as its own, since
a cluster with one scheduler may have taken over that address.

**Fix.** It accepts such a scheduler once all the added ones have answered without a log. No other cluster with a log can then be
meant.

**Test.** `new_nodes_join_the_only_scheduler_once_the_added_ones_have_answered_without_a_log`.

**Cost.** A cluster that starts for the first time would join a cluster of one scheduler that has one of its addresses, written
identically.

## Its review

An independent tester (a model) showed with `review-cache-logless-cluster-joins-other-cluster.py` that this fix gave wrong answers. Schedulers
without a data directory never have a log, so their running cluster accepted another's only scheduler at one of its addresses. The handshake now says
whether a scheduler can save a log, and only those count as added. `a_cluster_without_data_directories_refuses_a_single_scheduler_with_a_log` tests that.

The fleet still splits while an added scheduler does not run (`review-cache-pending-scheduler-splits-fleet.py`). That cannot be told from a cluster whose
only scheduler with a log is down. `known_issue_a_new_node_joins_the_only_scheduler_while_an_added_one_is_absent` is an expected failure.
