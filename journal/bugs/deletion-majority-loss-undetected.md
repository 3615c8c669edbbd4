# The loss of two of three scheduler disks went unnoticed

**Found by.** An independent tester (a model), testing deletions.

**Symptom.** A worker joined while one scheduler was down, and stopped. The other two lost their disks, and a deletion
got a 200 without that worker.

**Script.** `deletions/deletion-majority-loss-undetected.py`. It exits 0, also with `--control`, from a copy that adds
`confirm-roster` after the new cluster's first start.

**Cause.** Only another cluster id or a missing deletion counted as a sign of a loss.

**Fix.** A member that starts without the log says so until it is vouched. A scheduler that finds a majority of such
members in its vouching round records a loss. The roster version of `operator-restored-roster-omits-worker.md` finds
the same case through the followers.

**Failed first.** The first version read the flag from any connection of a peer. Two schedulers have two connections,
and the slower one still had the flag from before the log's creation. That gave a false loss in at least 3 of 400 first
starts of `up`. With only the connections that have answered the round, none of 200 did.

**Test.** `crates/scheduler/src/deletion/tests/`:
`empty_disks_on_a_majority_are_a_loss_although_no_follower_knew_the_log`. Fails with the fix removed.
`a_delayed_second_connection_does_not_count_as_an_empty_disk` covers the false loss.

**Cost.** One field between schedulers. Such a loss now needs `confirm-roster` even if the remaining disk was current.
