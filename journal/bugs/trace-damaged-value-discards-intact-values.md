# One damaged value on SSD discards the intact values after it (open)

**Found by** an independent tester (a model), area: the core. Script: the tester's `trace-damaged-value-discards-intact-values.py`.

**Symptom.** 5,000 pool values of 256 bytes were only on SSD, and one byte of value 1,001 was changed. A get of all of them missed values 1,001 to 2,047,
and the SSD tier dropped to 3,953 values, in 3 of 3 runs on d74ca02. 08e5245 loses the same values, and 0.3.0 was not run. It costs only misses: no wrong value was returned.

**Cause.** A read reports only how many leading blocks passed their checksums, and `finish_ssd_read` marks the rest of the job as damaged.
A job is bounded in bytes, so it can hold thousands of small values.

**Fix.** None was tried. It needs a result for each block of a read, which was too large a change just before the release.

**Test.** `a_read_discards_only_the_damaged_block` in `crates/store/tests/store/disk.rs` is an expected failure.
