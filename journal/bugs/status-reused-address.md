# `status` was wrong after a worker's address was reused

**Found by** two independent testers (models), of the clients' records and of the operator's tools. 0.3.0 has it too.
Scripts: `census-returned-worker-stays-lost.py` and `steward-status-reused-address.py`.

**Symptoms.**

1. A worker restarts at another address, and within 30 s at its first. It stayed listed as lost at the second, with a warning.
2. A worker dies, and another restarts at its address, as pods do. The dead one was not listed, and nothing warned.

**Causes.**

1. The first address kept the time of its first connection, so the returned worker seemed to have run beside the one at the second address.
   Gateways had the same mistake while their old connection was open.
2. Any worker at an address counted as the return of the last one there, under a new name.

**Fix.** An address that a node has left for another counts as new. A worker whose name the scheduler already knows does not replace
the entry of another name. Two entries can now have one address, so the live page also removes rows whose keys repeat.

**Tests.** `a_node_that_moves_to_another_address_and_back_is_listed_once` and `a_dead_worker_stays_listed_if_a_known_worker_takes_its_address`.
Both fail without the fix.

**Remaining.** A worker with an unknown name still replaces the entry at its address, because it can be the same worker, renamed.
So does any gateway.

**Cost.** Each connection of a worker scans the workers' names.
