# A gateway with many workers ran out of descriptors

**Found by** an independent tester (a model), area: the pool. Script: `pool-workers-exhaust-gateway-descriptors.py`.

**Symptom.** With a limit of 120 descriptors, 50 workers and 110 idle clients, `/health` timed out on both ports.

**Cause.** The clients' share was computed once, and left the cluster a third of the limit whatever the number of workers.

**Fix.** Each accepted connection recomputes the share from the connected workers and the descriptors that were open at the start.
The difference is withheld from the connection quota.

**What remains.** Workers that join after clients have filled their share take the descriptors that are kept for refusals, until those clients close.

**Test.** `workers_beyond_their_reserve_take_descriptors_from_the_clients` checks the shares. Only the script runs that many workers.

**Cost.** Such a gateway refuses connections earlier.
