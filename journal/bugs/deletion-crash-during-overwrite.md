# A deletion got a 200 while a torn write kept its blocks on the disk

**Found by** an independent tester (a model) in the area of deletions. Script:
`deletions/deletion-crash-during-overwrite.py`. Lead L1 is the same bug in the other order.

**Symptom.** After SIGKILL during a write to a full tier, 4 to 12 blocks of a deleted salt were still in the data file.

**Cause.** A write replaces the payloads and then the records, and syncs neither. After a crash, a slot could hold one
owner's bytes under the valid record of another. Recovery trusted the record, so the deletion skipped the slot.

**Fix.** Unless the directory has a valid `kvfleet-v2.clean`, the store reads each recovered block once
(`store/scrub.rs`). A block that fails its checksum, or whose padding is not zero, is freed. Rounds of deletions still
erase and save, but only one whose job starts after the scrub confirms. The first second of the scrub runs before the
worker joins, and the rest as background reads. An orderly stop syncs the files and writes the marker, with a digest of
their inodes, lengths, birth times and modification times, so that it is void after a copy or a run of an older release.

**Rejected without a measurement.** Clearing the records before the payloads covers SIGKILL but not a power loss. Adding
syncs between the three steps covers both, at two syncs for each write. Neither repairs a directory that 0.3.0 left in
that state, so the scrub would be needed anyway.

**Tests.** `torn_writes.rs` in the store's tests cuts an overwrite at each half slot of the payloads, combined with
none, one, one and a half and all of the records, and deletes either owner. Two of its tests fail with the scrub turned
off. The script and its control exit 0.

**Cost.** After a crash, and once after the upgrade, a worker reads its whole tier, and deletions get a 202 until it
has. That is 10 minutes for 4 TB at 7 GB/s (computed, not measured). A start takes up to 1 s longer and a stop up to 2
s. Each read also checks the padding. The slot format is unchanged.
