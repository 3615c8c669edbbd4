# A worker stayed lost after it had returned at another address

**Found by.** An independent tester (a model), testing the operator's tools. Script: `ops-returned-worker-stays-lost.py`.

**Symptom.** Kill a worker, and start it at once with the same name on another port. `status` listed it as both `active` and `lost`,
with a warning.

**Cause.** A connection cleared the departures of its name, but the old entry became a departure only at its removal timeout,
after that connection. Gateways had the same mistake if the old connection was still open when the new one arrived.

**Fix.** A node is not recorded as departed while another entry has its name. `status` omits an absent worker whose name an
available one has.

**Test.** `a_node_that_returns_at_another_address_is_listed_once`.

**Cost.** Of two running nodes with one name, the loss of the first was not listed, until `backup-status-hides-dead-namesake.md`.
