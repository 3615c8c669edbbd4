# Restoring the ranks of two swapped schedulers refused requests

**Found by** an independent tester (a model), area: the record of clients' requests. Script: `census-rank-restoration-refuses.py`.

**Symptom.** Two schedulers restart with each other's address, and DNS is stale for 5 s. At the lookup that finds the swap, 1 to 6 requests got 503 from a healthy cluster.

**Cause.** [An earlier fix](backup-swapped-addresses-split-gateways.md) closed each connection to change its rank, so every node lost both schedulers at the same moment.

**Fix.** If each of two names resolves to the other's connection, their dialers exchange names and ranks, and close nothing. The script then saw no refusal in three runs of about 960 requests.
A longer cycle of names is exchanged in the same way. A swap of which only one record is corrected at the lookup still closes connections, and so can still cause a few retryable refusals.

A later tester added 0 to 20 ms of DNS latency, and saw connections close in 19 of 20 swaps, with one 503 in about 14,500 requests.

**Test.** `a_swap_of_two_addresses_changes_the_ranks_and_closes_no_connection` and `a_rotation_of_three_addresses_closes_no_connection`, which fail without the fix.

**Cost.** One more lookup when a name has moved to another dialer's address.
