# An aborted get zeroed other values in DRAM

**Found by** an independent tester (a model) of the store's fixes, with `store-aborted-get-zeroes-other-values.py`.
It was a regression of the fix for small values' memory, and in no release.

**Symptom.** With certificates, put chains that alternate values of 2 KiB and 1 MiB, between unrelated values of 2 KiB.
Kill clients while they get the chains, and then put until the chains are evicted. In two runs, 12 and 9 of 160 unrelated
values became zeros. The client's checksum made them misses, and a new put did not repair them.

**Cause.** An abort retires every plaintext value of an unconfirmed reply, and a retired slot is passed to
`madvise(MADV_DONTNEED)` when it is dropped. Small values had moved from the heap into slots that share pages. For a slot
that starts on a page boundary, the kernel rounds the length up. For any other the call fails, and the slot leaked unwiped.

**Fix.** `retire_pages` ignores buffers under 64 KiB, which a send always copies. `discard_pages` rejects a partial page.
There is no cost.

**Tests.** In `buffer.rs`: `a_retired_small_value_is_freed_and_leaves_its_neighbors_unchanged` and
`a_partial_page_is_not_discarded`. Both fail without the fix.

**Result.** The script and its control exit 0.
