# A partial partition sent requests to a group that their gateway did not reach

**Found by** an independent tester (a model) of admission, with `finds/admit-partition-group-unreachable-from-gateway.py`. 0.3.0 does not have it.

**How it showed.** Two racks of 2+2 almost idle workers lost each other, and the scheduler reached both. A gateway in the first rack
answered 44 to 120 of 200 requests with 503.

**Cause.** [The selection of a component](partial-partition-fails-requests.md) used the prompt's hash and ignored the request's
`excluded_workers`. The two exclusions together could leave no worker, and a client's retry had the same hash.

**Fix.** The hash selects among the components in which the gateway reaches both roles. `busy_workers` was ignored in the same way,
so components that have both roles without those go first. If the gateway reaches no known pair, the graph excludes nothing.
Both gateways now serve 200 of 200.

**Test.** `a_partial_partition_leaves_each_request_a_group_that_it_can_use`, which fails without the fix.

**Cost.** During a partial partition, each decision scans the workers two to four more times. Not measured.
