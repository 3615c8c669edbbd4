# `cluster.json` kept a dead process id after a restart on a full volume (fixed)

**Found by** an independent tester (a model), area: the memory and `up` fixes. Script: the tester's `arena-cluster-json-keeps-dead-pid.py`.

**Symptom.** If `up --restart` replaced a node while the volume was full, `cluster.json` kept the old process id even after space returned.
A reload that takes its process ids from that file, as for a key rotation, would miss the node.

**Cause.** `update_manifest_file` only logged its failure. The [earlier retry](volume-up-full-volume-remaining-cases.md) covered only an unreadable file during the launch.

**Fix.** The cluster records a failed write, and `up` repeats it until it succeeds. This replaces the earlier retry, and also covers a restarted engine.
**Cost:** one attempt every 250 ms while the write fails.

**Test.** `cluster_json_gets_the_pid_of_a_restarted_node_when_space_returns` in `tests/up.rs` fails without the fix.
