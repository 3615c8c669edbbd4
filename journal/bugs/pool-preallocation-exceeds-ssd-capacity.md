# Preallocated space made the files exceed the SSD capacity

**Found by** an independent tester (a model) in the area of the pool. Script:
`other-promises/pool-preallocation-exceeds-ssd-capacity.py`.

**Symptom.** A directory took 958 MB with a capacity of 500 MB.

**Cause.** The file of model blocks grew by up to 1 GiB in advance, and the store gave other slot sizes the whole
capacity.

**Fix.** The first write of another size, or a volume without its reserve, truncates the preallocated end and turns
preallocation off until the next start. The first erasure after a start already frees what an earlier run preallocated.

**Tests.** `small_volume::preallocated_space_is_freed_for_values_of_another_size`, which fails without the fix. The
script and its control exit 0.

**Cost.** On a worker with several sizes, direct writes that extend the file of model blocks run one at a time. Not
measured.
