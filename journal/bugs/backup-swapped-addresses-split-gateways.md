# Gateways kept using different schedulers after a swap of addresses

**Found by** an independent tester (a model) of backups and the operator's tools. Script: the tester's `backup-swapped-addresses-split-gateways.py`.

**Symptom.** Recreate two schedulers with each other's IP address while DNS is stale for 5 s, and then restart one of two gateways.
30 s later, each of the two schedulers planned half of the requests.

**Cause.** A connected dialer resolved its name again only after a duplicate or a reload. A swap causes neither, so the ranks stayed exchanged.

**Fix.** A dialer also resolves its name 1 s after it connects, and then at doubling intervals. It closes the connection only if the name has lost
the connected address and has another dialer's. That answers both objections to a timer in `ops-reused-address-removes-scheduler.md`.

**Tests.** `dialers_restore_the_ranks_of_schedulers_that_have_swapped_addresses` and
`a_periodic_lookup_keeps_the_connection_if_no_other_dialer_uses_the_new_address`.

**Cost.** 16 lookups in the first day of each connection to a scheduler, and 8 more in its first year.
