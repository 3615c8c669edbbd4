# An SSD read or write that never returned kept deletions pending

**Found by** reading the code (a model).

**Symptom.** A deletion that covered the job's blocks, and every later one, stayed pending until the worker restarted,
even after the drive counted as lost.

**Cause.** The job pinned its blocks, and a round waited for every pin. Reads did not count toward a drive's hang.

**Fix.** That of `history-flex-request-blocks-all-deletions.md`. A drive whose reads make no progress for 30 s is lost,
like one whose writes hang.

**Tests.** `a_write_that_never_returns_delays_no_deletion_once_its_drive_is_lost` and
`a_lasting_pin_keeps_only_its_dram_and_delays_no_later_deletion`.

**Cost.** The buffer of a hung write stayed in DRAM, until `hung-write-keeps-deleted-bytes.md`.
