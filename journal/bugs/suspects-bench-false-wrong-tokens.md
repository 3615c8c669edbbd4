# `bench` reported wrong tokens for two versions with different block sizes

**Found by** an independent tester (a model), area: suspected bugs. Script: `suspects-bench-false-wrong-tokens.py`.

**Symptom.** `--models m@v1:50:256,m@v2:50:512` gave 25 wrong tokens without a fault. On a cluster with `--models`,
`bench --attach` asked for `kvfleet-sim` and reported a broken P2.

**Cause.** The verifier took the version from the answer, but the block size from the deployment that the workload had drawn.
`--attach` read only the config file, which has no `--models`.

**Fix.** The verifier uses the deployment that answered, or the one that its rollout replaced. `cluster.json` has the models,
and `--attach` uses them unless it has its own.

**Test.** `attached_load_asks_for_the_clusters_models_and_verifies_each_versions_block_size`. It replaces the expected failure
`test_bench_verifies_two_versions_with_different_block_sizes`, with the same block sizes and workload.
