# The documents contradicted each other (K25)

An independent tester (a model) who listed the documents' promises found 23 contradictions. There is no script, and no test,
because only text changed. Each was settled against the code; the numbers are the tester's.

| Items | Settled as |
| --- | --- |
| 1, 2 | A request is decided by a cutoff of 30 to 40 ms, and is admitted if no worker has rejected it by then. Only a stalled gateway admits later. |
| 3 | P2 and P3 need the request's own gateway to run. A stopped process cannot answer, so the stronger form cannot be kept. |
| 4, 5 | Admission on credit without a live scheduler, and an engine's 400 after admission, are bugs and not differences of wording. They have their own files (K20, K23). |
| 6, 7, 11 | The tables of outcomes now have the preempted answer, the grammar's rejection and the 431, and say why `engine_failed` is retryable but not repeated automatically. |
| 8 | The contract describes the simulated model. A real one has no embedding for other ids. `cached_tokens` stays a lower bound after a prefill worker dies, because its count dies with it. |
| 9 | An idle cluster can refuse only for a gateway's documented limits. |
| 10 | The API page names the delay after a gateway's pause, and the key's reference has the rounding. That is to the worker's tick, not always to 50 ms as the old text said. |
| 12 to 15 | A 202 outlasts the loss of a minority of the disks. A 200 leaves in DRAM what running requests need. A restarted scheduler counts as down until it has merged the other logs. Stored blocks hit again once their worker is verified. |
| 16 | A worker exits within 500 ms of `worker.drain_timeout`. The 4 s are the allowance of the `chaos` check. |
| 17 to 23 | The pages now agree on upgrades, `UnavailableError`, standbys' advice, `degraded`, `hardware.rate_limiters`, the fields of `cluster.json` and the targets of disk faults. |

The setup for separate machines now turns `hardware.rate_limiters` off. The manifests use that file.
