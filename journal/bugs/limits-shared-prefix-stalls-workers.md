# Requests with a common prefix stalled the workers

**Found by.** An independent tester (a model), testing the system's limits.

**Symptom.** At 1.8 times capacity, requests with `n: 16` and one system prompt completed 253 to 332 of 3,600, against
2,052 without it, and admitted ones failed.

**Script.** `outages-and-leaks/limits-shared-prefix-stalls-workers.py`. It exits 0, also with `--control`.

**Cause.** All unfinished acquisitions with one first block counted as related. Releasing one updated all the others,
and each of those scanned all of them.

**Fix.** The index finds an acquisition by the first block that it lacks, and by its chain for a lookup beyond a prefix
that many lack. A search for providers ends once it has one for each block. Only an acquisition that others wait for
notifies them, 16 at once and the rest at the next tick. [Block
acquisition](../block-acquisition.md#thousands-of-sharers) has the steps and their figures.

**Test.** `crates/worker/src/blocks/tests.rs`, which counts updates and visited entries.

**Cost.** Two tree insertions for an incomplete acquisition instead of one push. A waiter after the 16th can pass its
priority on one tick later.
