# One damaged value on SSD discarded the intact values after it (K60)

**Found by** an independent tester (a model), area: the core. Script: the tester's `trace-damaged-value-discards-intact-values.py`.

**Symptom.** 5,000 pool values of 256 bytes were only on SSD, and one byte of value 1,001 was changed. A get of all of them missed values 1,001 to 2,047,
and the SSD tier dropped to 3,953 values, in 3 of 3 runs on d74ca02. 08e5245 loses the same values, and 0.3.0 was not run. It cost only misses: no wrong value was returned.

**Cause.** A read reported only how many leading blocks passed their checksums, and `finish_ssd_read` marked the rest of the job as damaged.
A job is bounded in bytes, so it can hold thousands of small values. A damaged record ended the read in the same way, and so did the scrub.

**Fix.** A read returns a result for each block. The worker delivers each verified run, and only the failed blocks leave the SSD tier.
An I/O error is different from damaged bytes: it still fails every block that its system call did not read.

**Tests.** `a_read_discards_only_the_damaged_block`, which was an expected failure, and `a_read_keeps_and_renews_the_records_after_a_damaged_one` in
`crates/store/tests/store/disk.rs`. `a_request_computes_only_the_damaged_blocks_of_an_ssd_read` in `crates/worker/tests/state_machine/faults.rs`.

**Cost.** One more vector for each read. It was not measured.
