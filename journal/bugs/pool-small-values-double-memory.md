# Small pool values took a worker to 2.2 times its DRAM capacity

**Found by** an independent tester (a model) in the area of the pool. Script:
`crashes-and-hangs/pool-small-values-double-memory.py`.

**Symptom.** With a capacity of 1,000 MB and values of 32 KiB, a worker was resident at 2,205 MB.

**Cause.** The whole capacity was prefaulted for slabs, and values under 64 KiB were stored on the heap beside them.
Small values from a handover also shared buffers.

**Fix.** In a worker's pools, received values of every size take slab slots. The pool also counts the store's
bookkeeping toward its limit, and releases as much free memory. The worker is now resident at 1,125 MB, as at its start.

**Tests.** `changing_value_sizes_keep_a_worker_near_its_capacity` in `tests/pool_memory.rs`, which fails on 0.3.0. The
script and its control exit 0.

**Cost.** A put of small values takes the pool's lock for each value and the worker's lock twice more, and saves a copy.
Not measured.
