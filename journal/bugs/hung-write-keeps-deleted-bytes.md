# A hung SSD write kept deleted bytes in DRAM after a 200

**Found by** reading the code (a model). There is no script.

**Symptom.** A write hung, its drive was lost and declared `--absent`, and a deletion got a 200. The worker's memory still had the value.

**Cause.** The write's thread owned the job, and so its pin and its buffers. Only free memory is zeroed.

**Fix.** The thread gets only the payloads. Once the drive is lost, a deletion covers the blocks and no request pins them, the driver
returns the job to the store, which drops them at once, and zeroes the buffers in place. That precedes the confirmation. A copy for each write
would need no write to shared memory, but would cost every write a pass over its bytes.

**Tests.** `a_hung_write_keeps_no_deleted_value_in_memory` blocks a write with a file lease, and searches the process's memory.
`a_write_that_never_returns_delays_no_deletion_once_its_drive_is_lost` checks that a request's pin prevents the zeroing.

**Cost.** Each write copies its keys and takes a lock four times. The zeroed buffers stay allocated, outside the DRAM tier's count,
until the kernel returns. What the kernel has already copied to its page cache belongs to the drive.
