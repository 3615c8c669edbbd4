# Where the documents promised less than the brief

An independent tester (a model) who listed the promises of 0.3.0 found 26 such places. The numbers are the tester's. This is a
comparison of the documents; the files named `bug-*` have the runs.

| Item | Fixed | What remains, and why |
| --- | --- | --- |
| 1 | Control messages have checksums. | A node can store a wrong block. Only computing the block again could detect that. |
| 2 | Penalties and `seed` survive a move. | Nearly tied tokens depend on vLLM's batching, also within one server. |
| 3 | Gateways use the engine's tokenizer. | |
| 4, 5 | The adapters identify weights themselves. | LMCache's own connector passes on no adapter or salt. docs/python.md lists what an operator must still declare. |
| 6 | An SGLang server runs in CI. | No GPU was available. Whoever can forge an SSD checksum can also read the node's key. |
| 7 | | A process that does not run cannot answer. |
| 8 | Malformed schemas are rejected before admission. | A client that does not read cannot receive an outcome. Only vLLM can judge some grammars. |
| 9 | Answers with a `response_format` can be continued. | A client must repeat a chat that needs parsed tool calls: the completions API has no such field. |
| 10, 11 | Interrupted answers go first for 8 s of work. | The rest is under the README's known issues. A stream without buffered tokens pauses while a failure is detected. |
| 12, 13 | Estimates book their own work. | A gateway without CPU time is late. Credit cannot tell a dead scheduler from a stalled one. |
| 14 | No grammar is rejected after prefill work. | |
| 15, 16 | | Each costs only recomputation, which the brief allows. A stalled reader could otherwise hold DRAM for ever. |
| 17 to 20 | | These state the scope of measurements. Widening it is work on speed, not on correctness. |
| 21 | `bench` checks P5, and `chaos` keeps a killed worker's P4 count. | Large simulations have no payloads, for lack of memory. The recovery check keeps its allowance for overloaded small fleets. |
| 22 | Local peers are checked, handshakes have a rate limit, and transfer buffers are zeroed. | SSD encryption, revocation lists and TLS on the admin port would be new features. |
| 23 | A lost or restored log gives a 202. | Nodes that reach no record cannot know of it. Backups, flash cells and an engine's memory are not kvfleet's to write. |
| 24 | `pending` covers only the caller's tenant. | Only an operator knows that a missing disk was destroyed. |
| 25 | | Peak memory is kept for reuse, within the limits. The entries of departed workers keep an old disk from rejoining unnoticed. |
| 26 | | Both faults are under the README's known issues. The image and the manifests have still not been run. |
