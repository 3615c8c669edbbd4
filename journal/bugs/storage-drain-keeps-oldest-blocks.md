# A drain wrote almost nothing if the SSD was smaller than DRAM

**Found by** an independent tester (a model) in the area of storage. Script: `storage-drain-keeps-oldest-blocks.py`.

**Symptom.** The drain ended after 0.2 s, and after the restart only the oldest documents hit.

**Cause.** The first write displaced the oldest blocks, which were still in DRAM and so became the front of the demotion
queue. They could displace nothing, and only an eviction from DRAM would have removed them.

**Fix.** A drain makes such copies surplus, and goes on to the next.

**Tests.** `a_drain_replaces_the_oldest_blocks_of_an_ssd_that_is_smaller_than_dram`.

**Cost.** Such a drain takes longer, up to its timeout.
