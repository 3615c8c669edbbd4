# Colliding extent names cost only misses (K18)

A design review by a model noted that a tenant can collide two of its own 64-bit extent names. No defect was found.

The store finds an extent by that name, and then compares whole keys. The newer extent hides the older, which deletions and eviction still reach by its id.
Recovery keeps one of the two records. The scheduler's index replaces or skips the second extent, and counts only what it stored. A wrong entry costs a failed
fetch. Only the colliding chains are affected, and matching a given key of another tenant takes 2^64 hashes.

Tests, with constructed keys, which passed without a change: `colliding_keys_give_no_wrong_block_and_leave_other_chains_intact` and
`extents_with_colliding_heads_leave_no_entries_and_change_no_other_chain`. No real collision was computed.

**Cost.** None, since nothing changed.
