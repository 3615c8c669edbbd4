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

That left 26 to 60 kB in the buffers that threads and connections reuse. A connection now zeroes the bytes that it has
consumed or sent, and a scratch buffer zeroes its used part when it is released. rustls decrypts in the buffer that it
passes to the socket, so the socket zeroes that before each record. In some runs 344 bytes still remained on the heap, until the
checksum's state, which has the last input bytes, moved from the connection's task into a box. A wipe at the deletion would cost transfers nothing,
but would have to reach into every thread and connection; it was not built.

**Tests.** `deleted_values_leave_the_transfer_buffers` allows no byte without certificates, and 128 with either kind of
encryption. It found 28,392 on the previous binary. `each_block_of_a_read_has_its_own_buffer`.

**What stays.** With certificates, a thread's stack sometimes keeps a fragment: 80 bytes in the one run that located it.
The test therefore skips stacks when a cipher runs. By the code, an idle fetch connection also keeps its last TLS record in
rustls until it is used again or closed.

**Cost.** A write over each freed heap allocation of a worker, no reallocation in place, and a confirmation that waits
for the wipe. Every node writes zeros over each frame and small value in its buffers, and over up to 256 KiB for each use of a
scratch buffer. Not measured.
