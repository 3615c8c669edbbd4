# A gateway that started before the mount took the empty directory for a new store

**Found by** an independent tester (a model), area: the operator's tools, beside `operator-unmounted-store-confirms-writes.py`.

**Symptom.** Writes and deletions got 200, and the mount hid them. Also, an operator who emptied a live store got `store_failed`
until the gateways restarted, and no error said so.

**Cause.** Only a gateway's memory knew that the store had been used.

**Options.**

| State | Verdict |
| --- | --- |
| A file of the gateway | It has no data directory. The usage log is optional, and often on the same volume. |
| An id in the store and in the config | Every config of 0.5.0 would need a change. |
| A mount point at the path | Most stores are plain directories. |
| The used paths, in the rules that schedulers save and gateways relay | Chosen. It needs no new message, file or command. |

**Fix.** A gateway that has seen `conversations` adds the store's path to the rules. A store without that subdirectory takes a write only after a
scheduler's first heartbeat, which follows its rules, and only if those lack the path. Creating the subdirectory starts an empty store on
purpose, without a restart, and the error says so. The path is never sent without a label binding, since a scheduler with an empty disk takes any rule
as proof that it has the bindings.

**Tests.** `test_a_gateway_that_starts_before_the_mount_confirms_nothing`, its unit test of the same name, and
`the_error_of_an_emptied_store_names_the_directory_that_starts_a_new_one`. They replace an expected failure that itself created `conversations`
in the mount point, which is now the operator's request for an empty store.

**Cost.** A store that is emptied while the cluster is stopped needs that `mkdir` too, unless `kvfleet up` [creates it](review-store-local-directories-at-one-path-fail.md). So do gateways that have
separate directories under one path.

**Open.** Without a record of the path, the directory still counts as new: `known_issue_a_store_that_no_scheduler_knows_waits_for_its_volume`.
The usage log has no such record, and [copies its hidden files](usage-late-mount-hides-records.md) instead.

**Without the fix.** Both Rust tests fail if the gateway ignores the schedulers' record and the error lacks its context.
