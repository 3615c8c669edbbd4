# `kvfleet usage` missed dated files and followed link cycles

**Found by** an independent tester (a model) that reviewed the fix in [operator-usage-omits-files.md](operator-usage-omits-files.md).

**Symptom.** It omitted `a.jsonl-20270110` and exited with 0. Beside two links to their own directory it gave no result in 10 s.

**Cause.** The check needed a dot after `.jsonl`, and followed links without a set of visited directories.

**Fix.** Any further suffix counts. It searches each directory once, and skips links to an ancestor.

**Test.** `test_usage_detects_dated_files_and_ends_beside_link_cycles`.
