# Running nodes refused the schedulers that replaced lost ones

**Found by** an independent tester (a model) of cluster identity and labels. Script: `review-identity-recovery-refuses-own-schedulers.py`.

**Symptom.** Nodes that list the schedulers under other names were reloaded with the addresses of new schedulers, and refused them until a
restart.

**Cause.** A node that knew a log never decided by the majority of its addresses again.

**Fix.** A gateway or worker does so after a reload has removed the addresses of all accepted schedulers.

**Test.** `a_node_behind_proxies_accepts_a_new_log_after_a_reload_replaces_every_address`.

**Cost.** A reload with another cluster's whole list makes a node join that cluster.
