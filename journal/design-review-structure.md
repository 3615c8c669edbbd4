# Design review: module structure, duplicates and vocabulary

The review was by a model that did not write the code. It read the gateway, scheduler, worker, store, protocol,
client, configuration, the simulator's clients and checkers, the commands and `python/`. It did not read most tests,
the simulator's deletion faults, the status tables or `benchmarks/`.

The module graph of each crate was computed from its `use` declarations and `crate::` paths. The moves and renames
left the reports of 60 simulator seeds identical (0..40, 500000..500010, 1000000..1000010), and the totals of 100
deletion seeds. The later ones, in the planner, the scheduler's state machine, the gateway and the simulated clients,
were not compared. The scheduler's and the gateway's test suites pass after them.

| Finding | Action |
| --- | --- |
| `AnswerLengths::predict_length` divided 0 by 0 after an answer that ended without new tokens. It predicted 0, and the output charge underflowed | Fixed. The test fails without the fix |
| A request that moved to another version took the current cache epoch, so a deletion after its first admission did not cover its blocks. Found by reading | It keeps the epoch of its first admission |
| Two functions parsed a share, and one rejected percentages | One, `parse_share` |
| The scheduler's `status`, `planner`, `replication` and `storage` imported each other for small shared types | The types moved to `average.rs`, `chain_history.rs`, `replication/stripe.rs` and their owners |
| The policy's prices, routes and placers formed a cycle | `recomputation.rs` and `pipeline.rs`; prices are in `cost.rs` and `decode.rs` |
| 15 modules of the store formed one cycle | `log/`, `regular_file.rs` and `disk/scan.rs` left it |
| Cycles in the transport's TLS, the worker's memory limit, the benchmark's reports and traces, the gateway's templates and parsing, and the simulator's drives and deletion checker | The shared part has its own module, or moved to the lower one |
| The scheduler's state machine held membership and lookups | `membership.rs` and `lookups.rs` |
| The gateway's driver, the policy's `mod.rs` and the simulated clients had 750 to 900 lines and several jobs each | `driver/`, `options.rs` and `feasibility.rs`, and `clients/` |
| The choice among versions and the planner imported each other | It is a module of the planner |
| The gateway had two unrelated fencing tokens, and two types named `Progress` | `epoch_token` for `x-cache-epoch`, and `PreparationState` |
| About 30 identifiers used everyday words | Renamed; see below |

Older journal entries use the former names:

| Former | Current |
| --- | --- |
| `must_yield`, `yields_share`, `yielding_tenant` | `is_inadmissible`, `is_share_denied`, `underserved_tenant` |
| `select_yielding_sequences`, lendable time | `select_preempted_sequences`, preemptible slack |
| `must_wait`, `is_last_resort`, `has_room` in the planner | `is_deferred`, `is_fallback`, `has_capacity` |
| A quiet worker, a heard worker, a probe's partner | Overdue, responsive, peer |
| `INCUMBENT_FACTOR` | `HYSTERESIS_FACTOR` |
| `excuses_attempt`, `is_client_judged` | `exempts_attempt`, `is_fault_exempt` |

Scans found no unused public item, no comment that records history, and no test without an assertion. Nearly all of
the 320 pairs of similar functions share only their shape. The code that names 0.2.0 or 0.3.0 reads stored data.

## Changes to existing tests

Every change to an existing test, checker or limit from d49e10d9 to 89f84fb3 was read. These check less than before:

| Commit | Change |
| --- | --- |
| 3e8b3d8d | The accounting check compares a client's cached tokens with its request's own record, not with the merged one that is billed. Only a unit test covers the merged count |
| ecaa53e7 | The stream checker does not report a request whose restart claim was granted, so it trusts the token in that claim |
| 1f18af07 | Two rate limit tests allow 31 ms for a lost receipt, instead of 29 ms |
| 50cce75a | A follow-up must avoid a holder with a backlog from other domains only if it has no local prefill worker |
| 0ed91052 | The rate of an unused slow link need not return to the prior. A new test requires a probe to end the refusals |

## Left

| Finding | Reason |
| --- | --- |
| Cycles within one job: the store's extent table, the gateway's request table, the simulator's shards, the worker's driver, the mesh's tasks | Each is one data structure whose `impl` blocks are in several files |
| Smaller cycles: the worker's `gateways` and `lease_table`, `acquisition` and `inbound`; the roles' `view` and `decode_memory`; the workload's options and generators | Each pair has one job, and a split would add a module for one type |
| The gateway resubmits a request to another version in two places: for a prompt that its version rejects, and for a flex request whose version stopped | They differ in what they retain and in their deadlines. Both were written at the same time as this review |
| Three estimators of answer lengths, three tables of session prefixes, two decaying sums | They run on different kinds of node with different inputs. A merge changes simulated histories |
| The role planner indexes its two pools by 0 and 1 | An enum is clearer. Not done for lack of time |
| The simulator's `Streams::write_claim` is simpler than the store's claims: no restart overtakes an unconfirmed attachment | Only tests with real processes cover that order |
| The flex placer builds a `Plan` as `place_request` does | Its files were being changed during the review |
| `_plugins.py` inspects the call stack | The engine passes no arguments to a plugin |
| Two connectors repeat the tensor hashes and `reset_cache` | Each follows the interface of its own engine |
| `kvfleet usage` and `kvfleet traffic` import from the benchmark's crate | They share its trace formats |
| `obstacle`, `client_judged_count` and `requires_room` | They are field names in JSON that users read, or in messages between nodes |
