# `status` omitted a dead node whose name another one had

**Found by** an independent tester (a model) of backups and the operator's tools. Script: the tester's `backup-status-hides-dead-namesake.py`.

**Symptom.** Start a prefill and a decode worker with one `--name`, and kill one. `status` neither listed it nor warned.
It was a regression from `ops-returned-worker-stays-lost.md`.

**Cause.** Any node with the name counted as the absent one's return. Gateways had the same rule. A namesake's reconnection also
cleared the departure, even that of a scheduler.

**Fix.** A namesake counts as the return only if its address first connected after the absent node's last report. A node that
returns at its own address replaces only its own entry. Worker ids would not do: gateways have none, and a replaced disk changes one.

**Test.** `a_dead_node_stays_listed_while_another_with_its_name_runs_or_restarts`, for workers and gateways.

**Cost.** One timestamp is stored for each report. A replacement that starts before its predecessor ends leaves that one listed.
A node at a new address still clears all absent entries of its name.
