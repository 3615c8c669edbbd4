# With TLS, one hung drive stopped the others and kept every deletion pending

**Found by** an independent tester (a model), area: drives and the pool. Script: `pool-hung-drive-holds-large-copy-lock.py`.

**Symptom.** One of two drives hung in the write of a 17 MiB value. After its loss and `decommission --absent`, deletions still got 202, and the other
drive wrote nothing. Release 0.5.0 has it too.

**Cause.** One mutex for all drives limits the plaintext copies of such values, and the hung thread kept it.

**Fix.** The lock names its holder's drive, and is free once that drive is lost. A lock for each drive would have multiplied the uncharged memory.

**Test.** `a_job_waits_for_the_holder_only_until_that_drive_is_lost`, which covers the lock alone. Only the script covers its use by a worker.

**A race in the fix,** found by reading its test (a model). If the holder's drive was lost between a waiting job's two checks, a job of that same drive took the lock
and made a copy. The test above could fail that way, although it was never seen to. A job now never replaces a holder of its own drive.
`a_loss_between_two_checks_gives_no_guard_to_a_job_of_the_holders_drive` fails without that.

**Cost.** A hung job keeps its copy beside the next one. The other drives' large jobs still wait until the loss: 30 s for each drive that hangs with the lock.
