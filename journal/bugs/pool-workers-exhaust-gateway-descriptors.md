# A gateway with many workers ran out of descriptors

**Found by** an independent tester (a model), area: the pool. Script: `pool-workers-exhaust-gateway-descriptors.py`.

**Symptom.** With a limit of 120 descriptors, 50 workers and 110 idle clients, `/health` timed out on both ports.

**Cause.** The clients' share was computed once, and left the cluster a third of the limit whatever the number of workers.

**Fix.** Each accepted connection recomputes the share from the highest number of connected workers so far and the descriptors that were open at the start.
The difference is withheld from the connection quota.

**What remains.** Workers that join after clients have filled their share take the descriptors that are kept for refusals, until those clients close.
The response store's 128 operations have no reserve then either.

**Its review.** An independent tester (a model) showed with `review-http-descriptors-exhausted-after-partition.py` that the current number of workers is not enough:
clients took the descriptors during a partition, and kept them. `absent_workers_keep_their_descriptors` tests the highest number.

**Test.** `workers_beyond_their_reserve_take_descriptors_from_the_clients` checks the shares. Only the script runs that many workers.

**Cost.** Such a gateway refuses connections earlier.

**A regression.** An independent tester (a model) of the last fixes showed with `review-end-scale-down-keeps-client-quota-low.py` that it still did so after its workers
had left for good, since the highest number never fell. A gateway cannot tell a scale-down from a partition, so the reserve now falls to the highest number of a
5-minute period below it. The period starts at an accepted connection, and ends early if no worker is connected. Workers that return later are like those that join later.
`the_reserve_shrinks_only_after_a_lasting_decrease` tests that.
