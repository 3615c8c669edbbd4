# `kvfleet usage` omitted an archive of past files

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With past files in `2027-01-09.tar.gz`, the command counted 10 of 20 requests and exited with status 0.

**Cause.** A file counted as omitted only if its name contained `.jsonl`.

**Fix.** The extensions of archives and compressors count too, in any letter case. Other files, such as an operator's notes, are still ignored.

**Test.** `test_usage_fails_instead_of_omitting_an_archive`.

**Cost.** An unrelated archive in the directory fails the command. `DIRECTORY/*.jsonl` skips it.
