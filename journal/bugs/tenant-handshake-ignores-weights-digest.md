# Nodes with different digests of the weights exchanged blocks

**Found by** an independent tester (a model) of the clients and connectors. Script: the tester's `tenant-handshake-ignores-weights-digest.py`.
A tester of the operator's tools found it too, with a replaced checkpoint (`migrate-handshake-ignores-weights-digest.py`).

**Symptom.** A rolling restart raised a Llama 4's context limit, which changes `model.weights_digest` but not the fingerprint. An old engine's blocks
were stored under the new keys. All 6 answers were wrong, also after the restart had ended.

**Cause.** The handshake omitted the digest so that [nodes of 0.3.0 connect](connect-llama4-upgrade-changes-fingerprint.md). A worker compared its engine
only with its own file, while the keys came from the gateway's.

**Fix.** The handshake has the digest, and a model without one differs from a model with one. Two kinds of node state none, and match any: those of 0.3.0, whose
gateways use other keys, and a scheduler whose file has none, because it is upgraded before the engines.

**Tests.** `weights_digests_must_be_equal_unless_a_scheduler_has_none` fails without the comparison. `the_identity_of_release_0_3_0_matches_any_weights_digest` guards the upgrade.

**Cost.** One field in the handshake. A change of the digest needs a second cluster, as the docs already said of any change of `[model]`.
