# `--advertise $HOST` resolved to 127.0.1.1

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** With Debian's line in `/etc/hosts`, all nodes had one id, and the documented setup never served.

**Script.** `other-promises/operator-advertise-resolves-to-loopback.py`. It exits 0 unchanged, also with `--control`.
The cluster now serves: 20 of 20 health checks passed.

**Cause.** The local resolver's answer was taken as the address for other machines.

**Fix.** If a name resolves to loopback and the node listens beyond it, the node advertises its listen address or its
source address towards a scheduler. If no scheduler is beyond loopback, it logs a warning.

**Test.** `a_name_of_loopback_is_replaced_only_for_a_node_that_listens_beyond_it` in `crates/transport`. Fails with the
fix removed. Only the script covers the source address, which needs network namespaces.

**Cost.** None.
