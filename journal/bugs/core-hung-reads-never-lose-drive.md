# A drive whose reads hung took the worker's other drives with it

**Found by** an independent tester (a model) in the area of the core. Script: `core-hung-reads-never-lose-drive.py`.

**Symptom.** The request that read it got a 504. The drive stayed up, no plan read the other three, and deletions stayed
pending.

**Cause.** Only writes counted toward a hang, the worker's read rate is that of its slowest drive, and a request gave up
only the reads that had not begun.

**Fix.** The drive is lost after 30 s (`hung-ssd-job-blocks-deletions.md`). Once a drive has finished no read for 2 s,
requests fetch or compute the blocks that they are reading.

**Tests.** `blocks_whose_read_hangs_are_computed`. Only the script covers the loss after 30 s.

**Cost.** Until that loss, plans avoid all drives of the worker.
