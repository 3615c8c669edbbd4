# A get of several large values from SSD missed

**Found by** an independent tester (a model) of the store. There is no script.

**Symptom.** A get of five values of 8 MiB from the SSD of a worker with 32 MiB of DRAM missed all of them.

**Cause.** A stream reserved the buffers of five reads, or answered `Missing`.

**Fix.** If that reservation fails, a get reserves its largest value, and begins each read only when the previous value has
been sent. A smaller reservation alone would have let the reads exceed the capacity.

**Test.** `a_get_from_ssd_hits_if_each_value_fits_in_dram`, which was the expected failure.

**Cost.** Such a get does not overlap reading and sending.
