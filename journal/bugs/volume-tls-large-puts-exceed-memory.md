# With certificates, large puts took a worker to 1.9 times its capacity until the next trim

**Found by** an independent tester (a model), area: the latest fixes. Script: the tester's `volume-tls-large-puts-exceed-memory.py`.

**Symptom.** A worker of 1 GB is filled with values of 32 KiB, every 16th is read, and 4 threads then put values of 3 MiB. Its peak resident size was 1,629 to 1,889 MB
in 6 of 6 runs, although the docs allow that capacity under a limit of 1,516 MB.

**Cause.** Small values are in the plaintext pool, and large ones in the ciphertext pool. [The earlier fix](encrypted-small-values-trimmed.md) released the slots of evicted
small values once a second, and a second of puts can fill the ciphertext pool. Fetched blocks and the simulated engine's blocks had the same gap.

**Fix.** Every allocation of ciphertext first trims the plaintext pool to its limit, as an allocation does to the only pool without certificates.
The script now peaks at 1,267 MB, from 1,254 MB at the start.

**Test.** `large_encrypted_puts_that_evict_small_values_keep_the_peak_near_the_capacity`. A worker of 300 MB peaks at 586 MB without the fix, and at 428 MB with it.

**Cost.** One more lock of the plaintext pool for each encrypted block. The thread that allocates the block does the trimming.
Encrypted puts of 64 KiB ran at 10.2, 10.0 and 11.1 GB/s before, and at 10.5, 10.1 and 11.4 GB/s after (alternating runs of 1 s, dev profile, 8 shared cores).
