# Deleted bytes stayed in a worker's memory

**Found by** a design review, by a model (K4, `design-review-store-worker.md`). There is no script.

**Symptom.** Put 15 MB of values, delete the tenant, and read `/proc/PID/mem` of the workers after the 200: on 0.3.0, 18
MB of the values' bytes were still there.

**Cause.** Small blocks of one SSD read or handover shared a buffer. Freed slab slots and heap memory also kept their
contents.

**Fix.** Each block has its own buffer. The job that confirms a deletion zeroes the free parts of every huge page in
which a buffer was dropped, and an allocation zeroes the unused end of its slot. A worker's heap zeroes each allocation
when it is freed. Zeroing large slots as they are dropped was rejected: it would run under the worker's lock at each
eviction.

**Tests.** `deleted_values_stay_only_in_transfer_buffers`, which fails on 0.3.0, and
`each_block_of_a_read_has_its_own_buffer`.

**Still open.** The read and scratch buffers that threads and TLS connections reuse keep fragments of their latest
transfers. No request can read them. Zeroing them after each use would add a pass over every byte transferred.
`deleted_values_leave_the_transfer_buffers` is expected to fail.

**Cost.** A write over each freed heap allocation of a worker, no reallocation in place, and a confirmation that waits
for the wipe. Not measured.

**Result.** Of the 15 MB, 26 to 60 kB remain (six runs).
