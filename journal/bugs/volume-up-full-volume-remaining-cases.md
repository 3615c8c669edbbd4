# Further failures of `up` on a full volume (one fixed, three open)

**Found by** an independent tester (a model), area: [the earlier fix](final-up-full-volume-fails-or-hangs.md). Script: the tester's `volume-up-full-volume-remaining-cases.py`.
No case loses data. The tests are in `tests/up.rs`, and those of the open cases are expected failures.

## Fixed: `cluster.json` stayed absent after a node's exit

**Symptom.** With more workers than before, `cluster.json` exceeds the old file's blocks. If a node then died without `--restart`, `status` reported "no running cluster" even after space returned.

**Cause.** Only `finish_launch` repeated the write, and it requires every node to be healthy.

**Fix.** `up` [repeats a failed write](arena-cluster-json-keeps-dead-pid.md) of the file. **Cost:** one attempt every 250 ms until it succeeds.

**Tests.** `cluster_json_is_written_when_space_returns_although_a_node_has_exited` fails without the fix. `a_restart_reuses_the_inode_of_cluster_json` covers the earlier fix's reuse of the file, which had no test.

## Fixed: a new roster stayed unconfirmed after that exit

The cause is the same, and only a new deletion log is affected. `up` now checks the roster each second,
and needs only its schedulers and workers for that (`../roster.md`).
Test: `a_new_roster_is_confirmed_when_space_returns_although_a_node_has_exited`.

## Open: every start with vLLM needs space

The script's `--vllm` case exits at once with `cannot write generated-config.toml`. `up` writes that file before the engine has described its model and again afterwards, so the content always differs.
No fix was tried: deferring the first write also moves that of `security.sha256`, and their order protects an operator's removal of an API key.
Test: `up_starts_vllm_again_without_space`.

## Open: the first start on a directory of 0.3.0 needs space

The script's `--upgrade` case exits at once with `cannot write security.sha256`, a file that 0.3.0 lacks. Ignoring the error was rejected without a trial:
the next start would not recognize an edit that empties `[security]`, and would restore the removed keys.
Test: `up_starts_without_space_in_a_directory_without_a_security_digest`.
