# With certificates, a worker exceeded a small memory limit at its start

**Found by** an independent tester (a model) in the area of operators' tools.

**Symptom.** With a cgroup limit of 512 MiB, certificates, `model.bytes_per_token = 35840` and the default capacity, a
worker had 523 MiB resident before its first request.

**Cause.** Only the capacity was compared with the limit, not the rounding and the memory for blocks in transit.

**Fix.** The capacity is also lowered until all block memory fits in 90% of the limit, with the plaintext copy of the
largest value. The worker now starts with 280 MiB, and with 464 MiB without certificates. The tester's script and its
control exit 0.

**Tests.** `encrypted_block_memory_fits_in_a_small_limit`, which fails without the fix.

**Cost.** Under that limit the capacity falls from 410 to 205 MiB with certificates, and to 401 MiB without. From about
6 GiB it is unchanged.

The tester's script is `operator-memory-limit-exceeded-at-start.py`.
