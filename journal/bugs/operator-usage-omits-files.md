# `kvfleet usage` omitted files without an error

**Found by** an independent tester (a model), area: the operator's tools. It was a lead without a script.

**Symptom.** With `.jsonl.gz` files or subdirectories in its directory, it printed smaller totals and exited with 0.

**Cause.** It read only the entries that end in `.jsonl`. A compressed file given by name could pass as lines that a power loss
had filled with NUL bytes.

**Fix.** It fails and names a usage file that no argument covers, or a file that does not start as a record does. Reading
subdirectories would have silently billed an archive of earlier files again.

**Test.** `test_usage_fails_instead_of_omitting_a_file`.

**Cost.** Whoever keeps such an archive inside the directory must pass `DIRECTORY/*.jsonl`.
