# A refused start erased pool values from the SSD tier

**Found by** an independent tester (a model) of the store's fixes, with `store-refused-start-erases-values.py`.

**Symptom.** Put about 200,000 chains of one 200-byte value into each worker. Start it once with `--bytes-per-token 35`
instead of 35840, which the schedulers refuse. Of 2,000 sampled values, 1,630 hit after the next correct start.

**Cause.** The wrong model lowers the DRAM capacity. Recovery evicted the values beyond 128 MiB of bookkeeping, and the
periodic erasure of free slots does not wait for the verification.

**Fix.** Recovery still drops those values from the index, but their slots stay occupied until the store is verified or
they expire. Pausing every erasure instead would have kept expired blocks on the disk of a worker without a scheduler.
Each such value takes 24 bytes of DRAM until then.

**Test.** `values_that_recovery_evicts_stay_on_disk_until_their_expiry_or_the_verification` in the store's
`value_sizes.rs`. Without the fix, 162,885 of its 200,000 values stay. With it, the script and its control exit 0.

## The tester's leads

- **The bookkeeping limit evicted model blocks**, even from a nearly empty SSD, although that frees no charged byte. It
  took the least recently used copy of any kind. Values that are only on SSD now have their own eviction queue, which costs
  8 bytes in each extent and one queue entry for an extent with such values.
  `the_bookkeeping_of_small_values_evicts_no_model_block_from_ssd` fails without it.
- **A tier of model blocks alone was not affected.** `a_full_tier_of_model_blocks_from_an_earlier_release_opens_whole`
  recovers 219,000 chains of one block, as many as fill 4 TB at full size, with and without these fixes. It uses a disk in
  memory and blocks of 256 bytes; no real 4 TB directory was opened.
- **Pages beyond a lowered capacity stayed allocated** if their slots were erased one at a time, because
  `extend_to_pages` did not count those slots as unoccupied. Each slot size now tracks them.
  `a_lowered_capacity_frees_the_allocated_space` fails without that.
- **A get reserved the buffers of up to five SSD reads at once.** See `large-ssd-get-misses.md`.
