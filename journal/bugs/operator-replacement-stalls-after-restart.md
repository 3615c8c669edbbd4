# Replacing a dead scheduler stalled after another had restarted

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Kill one of three schedulers, restart a second, and follow "Replace a scheduler". The members never
changed, and deletions got a 503.

**Script.** The tester's `operator-replacement-stalls-after-restart.py`, from a copy that only adds `confirm-roster` after
the new cluster's first start, because it expects a 200. The copy exits 1 before the fix and 0 after it.

**Cause.** The restarted scheduler could not be vouched without the dead one, so the old members had no majority.

**Fix.** At SIGTERM, a vouched scheduler's last write names its process and one running peer, the witness. Each
scheduler tells a new process which process of that name it met before. If the witness names the process on the disk,
the disk is current, and a majority is enough. So deletions also get their 202 through a rolling restart while a
scheduler is dead.

**Why it is safe.** A later process is vouched either by all members or through that witness, so the witness has met
every process whose writes a majority could have counted. An earlier snapshot therefore names an outdated process. A change
of the members could bypass the witness, so the restarted scheduler also needs a majority that has the same members as
its last write.

**Rejected.** Any peer as the witness: a snapshot of one stop could be confirmed once by each peer, and the second time it
lacks what was written in between. Trusting the files (`restore-known-only-to-stopped-workers.md`): a snapshot of one
disk could then lose an accepted deletion. The first fix only named `confirm-roster` in the 503.

**What stays.** After a crash, `confirm-roster` is still needed. The crashed process may have saved a deletion together
with the dead scheduler just before its end, and the survivor cannot tell its disk from a snapshot without that write.

**Tests.** `a_dead_member_is_removed_after_another_has_been_stopped_and_started` fails on the previous binary.
`a_snapshot_of_an_earlier_stop_does_not_count` and
`a_stopped_scheduler_counts_again_while_another_is_down_and_a_crashed_one_does_not` are in the scheduler. In the deletion
seeds, every second kill of a single scheduler now saves that last write, so old disks have outdated ones.

**Cost.** A scheduler's exit waits for one write, at most 5 s. One new field in the log and one between schedulers. A
scheduler of 0.3.0 confirms no disk.
