# An engine took its fingerprint from files that it had not loaded

Found by an independent tester (a model) of the connectors. Script:
`wrong-answers/connectors-weights-replaced-at-start.py`.

A link moved to the next checkpoint during an engine's start, and an engine with that checkpoint then got wrong blocks.

**Cause.** The files were hashed after loading, with no check that they were the same.

**Fix.** After hashing, every file, directory and link on the way must be older than vLLM's configuration. A parent
directory that has only gained entries is exempt. Otherwise the fingerprint also has the engine's instance id. The check
trusts file times: it misses a new mount, a file server whose clock is behind by more than the start takes, and a parent
that is renamed and then gains an entry.

The first part of lead L13 is fixed here too: on ROCm, the layout's description has the shuffle setting and the fp8
encoding. That was tested with a mocked platform only.

**Rejected.** A snapshot before loading would need no clock, but vLLM creates connectors only afterwards. A refusal
would stop engines whose directory merely receives a log.

**Test.** `tests/engines/test_vllm_requests.py`: `test_weights_that_change_during_the_start_are_not_shared` and
`test_the_layout_covers_the_variants_of_rocm`.

**Cost.** Fingerprints change on ROCm. Others are those of 0.3.0.
