# A failed sync lost usage records, and counted none

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The volume's device disappeared within a second of 10 answers, and returned 2 s later. The running gateway logged "cannot sync", those
records were lost, and `kvfleet_gateway_dropped_usage_records_total` stayed 0.

**Cause.** The writer discarded a record once the page cache had it, and the sync thread only logged an error.

**Fix.** `SyncQueue` retains written records until their sync succeeds. After a failure, the writer repeats them in a new file, also when it is idle or exits.

| Choice | Reason |
| --- | --- |
| A file stays failed | The kernel reports a lost page once, so a later sync can succeed without it. |
| The failed file is not removed | It has earlier records. `kvfleet usage` merges the repeated ones by `answer_id`. |
| Records beyond 65,536 are written without being retained | A slow sync that succeeds loses none. They count as dropped if it fails. |
| The delay of a rewrite doubles, up to 60 s | On a volume that accepts writes and fails every sync, each rewrite leaves a file. |
| `EINVAL`, `ENOTSUP` and a directory that cannot be opened cause no rewrite | The file system has no sync, or the operator has collected the directory. |

**Tests.** `test_the_records_of_a_failed_sync_are_billed_once` fails without the fix.
`records_beyond_the_limit_are_not_retained_and_count_as_dropped_only_after_a_failed_sync` checks the bound.

**Cost.** A copy of each record for about a second, at most 65,536. Repeated lines after a failure. An exit waits up to 5 s while syncs fail, and its
count of dropped records includes the unsynced ones.

**What remains.** A sync that never returns blocks later syncs, and its records are not written again. The exit logs their number.
