# A salt's deletion missed 0.3.0's values of the model's block size

Found by an independent tester (a model) of retention. Script: `finds/retention-block-sized-values-survive-deletion.py`.

A client of 0.3.0 stores values whose slot size is the model's block size (65,536 bytes, or 63,000 rounded up). Every node
is upgraded, and any salt is deleted. The answer was 200, but all 20 values could be read and were on disk.

**Cause.** Release 0.3.0 stores values and unsalted request blocks with salt 0. Recovery told them apart by slot size.
Nothing in a record distinguishes a value of exactly the block size.

**Fix.** The worker's log saves the first sequence number that this release wrote. Older model-sized extents with salt 0
get `AMBIGUOUS_SALT`, which a deletion of any of the tenant's salts covers. A request that uses such an extent proves that it
holds request blocks, and gives it salt 0 for good. Without that, overlapping requests could keep a covered extent pinned.

Records of 0.3.0's schedulers cover that salt only if the worker receives them after its upgrade
(see released-schedulers-deletion-misses-values.md). So a directory with earlier deletions of 0.3.0 still opens whole.

**Test.** `a_salts_deletion_covers_model_sized_blocks_until_a_request_uses_them` in `crates/store/tests/store/released_values.rs`.

**Cost.** A tenant's first salt deletion after the upgrade also erases its unsalted blocks from 0.3.0 that no request has used
since. The worker's log has one new field. An acquisition without a salt does one more B-tree lookup; not measured.
