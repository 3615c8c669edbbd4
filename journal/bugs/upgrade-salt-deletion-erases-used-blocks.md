# A salt's deletion erased blocks of 0.3.0 that requests had used since the upgrade

**Found by** an independent tester (a model) of upgrades. Script: the tester's `upgrade-salt-deletion-erases-used-blocks.py`.

**Symptom.** 4+6 workers of 0.3.0 store six unsalted documents of 60,000 tokens. After the upgrade each hits twice, the workers
restart, and an unused salt is deleted. That erased 246 to 296 blocks.

**Cause.** Only a request's own workers learned that the blocks are no pool values. The holders of its stripes did not.

**Fix.** A holder learns it from a foreground fetch of another worker. Pool gets, copies and handovers reveal nothing.

**Test.** `only_the_fetch_of_a_request_exempts_a_holders_blocks_of_release_0_3_0`.

**Cost.** One more lookup of the chain for each such fetch. Not measured.
