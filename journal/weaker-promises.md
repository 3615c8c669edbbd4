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

## Checks that were weakened in 0.5.0

| Check | Now | Evidence | What remains, and its counterexample |
| --- | --- | --- | --- |
| The cached tokens of a bill | `chaos` compares the client's count with the merged record again. | 12 runs with 14 faults of gateways each, 9 of them with faults of workers too: 5,587 completed requests, and no difference. The simulator writes no usage records. | By reading, a bill can still be lower: a gateway computes the prompt again after its client's last chunk, and the lease is then lost. No run showed it. |
| The records of a killed gateway, also at the end of a drain | A request that its client saw complete must have its record. It had been exempt for 100 ms before a kill. | The same runs | Open requests stay exempt, because SIGKILL leaves no time to write. `chaos` sends it to a draining gateway only when the drain is cut short. |
| A restart of a background response | The checker ranks a request by its attachment alone, so a restart that was granted for another request's fencing token is reported. | The 2,000 seeds with leases from 62100000 to 62103999, and 21000555, have no violation. | The order of attachments is that of their claims. In seed 21000555 a paused gateway reports one late, so the order of the reports gives a false violation. |
| A tenant's rate limit | Requests during pauses, stalls, resets, and slow or lossy links count again. | Of the 2,071 seeds with limits from 62000000 to 62020999, 11 exceed the limit without any exemption, and none with the remaining two. | Partitions: in seed 62009735, two gateways without a common scheduler serve 111 requests with a limit of 80. The loss of every ledger: 289 with a limit of 200 in seed 62001583. Both are [known issues](../README.md#known-issues). |

Three of these seeds fail another check, also without these changes. Seed 62101083 is a small fleet that completes 40 of 60 requests after healing. In seed 62003615
[two requests are refused for each other](bugs/rate-limit-replanned-requests-both-refused.md). Seed 62008287 has no request after healing, so it cannot show a recovery.
