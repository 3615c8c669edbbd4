# A decommission took memory that was quadratic in a chain's length

Found by an independent tester (a model), area: operator's tools. Script: `migrate-decommission-quadratic-memory.py`. 0.3.0 has it too.

**Symptom.** A worker with `dram_capacity` of 300 MB held 4 whole chains of 65,536 values of 256 bytes. Its decommission raised its peak
resident size from 471 MB to 4,964 MB.

**Cause.** A `HomeRun` of 24 blocks has all earlier keys of its extent, and `list_home_runs` built every run at once.

**Fix.** The waiting runs of an extent share one copy of its keys, and a `HomeRun` is built when its offer opens. No offer opens while
the open ones have 262,144 keys: by calculation, 16 offers of 65,536 keys exceed the 16 MiB at which a control connection is closed.
Not chosen: offers without the earlier keys, with which the holder and the receiver find the extent. That changes the protocol.

| One run each, side by side on shared cores | Peak before | Peak after | Values kept |
| --- | --- | --- | --- |
| Without the fix | 465 MB | 3,676 MB | 262,144 |
| With it | 484 MB | 515 MB | 262,144 |

**Cost.** Extents of over 16,384 keys can have fewer than 16 open offers. The shared copy, 16 bytes for each key, is not charged to
`dram_capacity`. The bytes that the offers send in total are still quadratic: this case took 53 s, and 24 s with chains of 64.

**Test.** `a_decommission_of_the_longest_chain_copies_few_keys_at_a_time`. Without the fix, one tick allocates 1.4 GB.
