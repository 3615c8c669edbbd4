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

**With certificates,** two more copies remained under per-block encryption. Thread stacks kept fragments: once the test
searched them, it found 312 to 408 bytes in four runs. And rustls kept the last records of each idle fetch connection:
`deleted_values_leave_idle_connections_and_thread_stacks` found 82 to 100 kB after a handover. Each cipher call, TLS read and TLS write
now zeroes the 16 KiB of stack below it, and a connection starts one more read before it becomes idle. Both tests then
found 0 bytes in every case of 50 runs.

**What stays.** Vector registers are not cleared, and their contents could reach memory, so the tests still allow 128 bytes with a cipher.

**Cost.** A write over each freed heap allocation of a worker, no reallocation in place, and a confirmation that waits
for the wipe. Every node writes zeros over each frame and small value in its buffers, and over up to 256 KiB for each use of a
scratch buffer. With certificates, it also zeroes that stack memory, and a fetch or a pool request can take one more `recv`. Not measured.
