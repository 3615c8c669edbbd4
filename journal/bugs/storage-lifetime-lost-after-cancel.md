# Granted blocks got no home after a cancellation, or in overload

**Found by** an independent tester (a model), area: storage. Script: `storage-lifetime-lost-after-cancel.py`.

**Symptom.** A request with a `ttl` repeated one that was cancelled in a split prefill. Its response granted the whole prompt, but 1 to 32 blocks
got no home. Whole stripes were also lost in overload, with `link_rate = "5GB"` and `dram_capacity = "25GB"`.

**Cause.** A copy order had one attempt. The cancelled request's orders formed a cycle with the new fetches, and breaking it failed the sources of the
granted copy too. A copy was also dropped if DRAM could not be reserved at once, and one that ended early gave no lifetime to the blocks that had arrived.
The tester suspected the limit of 64 unfinished copies, but orders with a lifetime were already exempt from it.

**Fix.** A home repeats a copy that lacks granted blocks: every 50 ms while it has no DRAM, and for six fetches with doubling delays, until the copy's
timeout. Between attempts it has no acquisition, so no request or reader waits for it. The sources keep such blocks for 30 s instead of 2 s, so a
full DRAM tier evicts other surplus copies first.

**Result.** In overload on 4+3 workers, one of two runs before the fix held 576 of 600 granted blocks. Three runs after it held all of 600, 1,200 and 800.

**Tests.** `a_granted_copy_is_repeated_after_its_source_has_failed` and `a_granted_copy_waits_for_the_dram_that_a_request_holds` in
`crates/worker/tests/state_machine/lifetimes.rs`.

**Cost.** A cancelled request with a lifetime causes up to six failed fetches for each order and source, instead of one.
