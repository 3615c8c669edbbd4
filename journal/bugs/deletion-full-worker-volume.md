# Deletions stayed pending once the SSD tier had filled a worker's volume

**Found by** an independent tester (a model) in the area of deletions. Script:
`deletions/deletion-full-worker-volume.py`.

**Symptom.** As soon as the worker's log needed another page, each deletion got a 202 and stayed pending.

**Cause.** The tier took the volume's last byte, and a failed append to the log freed nothing.

**Fix.** A write that needs new space fails if it would take a part of the reserve: 1/64 of the volume, from 64 KiB to 1
GiB. Overwrites still succeed. Each second the driver measures the volume, and the store evicts and erases what is
missing from the reserve. An append that fails for lack of space or quota counts as a missing reserve too. An erasure of
small slots now includes their free neighbors, because a file system frees only the pages that one hole covers.

**What failed.** The first estimate of a write's space ignored page rounding and took a page of the reserve. It also
counted a partly preallocated slot twice, which an existing test noticed.

**Tests.** `small_volume::a_full_tier_leaves_a_reserve_and_restores_it`, which fails without the check of the reserve.
The script and its control exit 0.

**Cost.** Up to 1 GiB of the volume, and one `fstatvfs` for each write and two each second. A worker that runs as root
no longer uses the blocks that ext4 reserves for root.
