# An engine took its fingerprint from files that it had not loaded

Found by an independent tester (a model) of the connectors. Script:
`wrong-answers/connectors-weights-replaced-at-start.py`.

A link moved to the next checkpoint during an engine's start, and an engine with that checkpoint then got wrong blocks.

**Cause.** The files were hashed after loading, with no check that they were the same.

**First fix.** Every file, directory and link on the path had to be older than vLLM's configuration. That missed a new mount, a
file server's slow clock, and a parent that is renamed and then gains an entry, and it took `cp -a` for a rename.

**Fix.** Keys cover a digest of the tensors that each rank's loader yields. vLLM creates connectors only after loading, so the
package has a vLLM plugin that wraps the loaders. Code and settings do not pass through those, so the plugin also hashes the
`.json` and `.py` files before vLLM reads any, and an engine whose files differ afterwards shares nothing. No clock is involved.

The first part of lead L13 is fixed here too: on ROCm, the weights' digest has the shuffle setting and the fp8
encoding. That was tested with a mocked platform only.

**Rejected.**

- Hashing the finished model: on a CPU, vLLM moves linear weights into opaque kernel objects.
- The connectors' handshake as the way to the scheduler: a `MultiConnector` gives it to only one of its parts, which would break
  LMCache beside NIXL. The plugin makes two calls to the ranks instead.
- The digest inside the fingerprint: nodes of 0.3.0 refuse a peer with another fingerprint, which would end rolling upgrades. It is
  the new key `model.weights_digest`, which workers check and keys cover. For the same reason the files are still hashed.

**Test.** `tests/engines/test_vllm_weights.py`, whose first test renames the parent of a real engine's model after the loading,
and `test_only_the_digest_covers_the_variants_of_rocm` in `tests/engines/test_vllm_configuration.py`. The loaders `runai_streamer` and
`sharded_state`, and TorchAO's tensors, were not run.

**Cost.** Each rank of a local model hashes the whole checkpoint. On five cores of a busy machine, three runs took 0.30 to 0.38 s
for SmolLM2-135M (269 MB), and reached 2.8 to 3.5 GB/s on tensors of 117 MB. Hub models cost nothing. An engine with a local model
does not start if `VLLM_PLUGINS` excludes `kvfleet`. Fingerprints are those of 0.3.0.
