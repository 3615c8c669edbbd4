# Knowing that the roster is complete

A 200 promises that no worker's disk has the deleted blocks, so it is only as good as the list of those disks.
Release 0.4.0 gave a false 200 on real processes in three cases: a rollback of two schedulers, a rollback of all three,
and a cloned worker directory. `deletion-log.md` has the log that holds the roster.

## Rolled-back schedulers

| Option | Verdict |
| --- | --- |
| Detect a restore from a marker file and file times (0.4.0) | Removed. A snapshot's rollback keeps both, and a backup followed by `chown` looked like a restore. Six expected failures covered errors in both directions. |
| Followers remember the roster's version (0.4.0) | Kept, because it proves a loss. It sees nothing if only stopped nodes knew the join. |
| **Every start is a possibly old disk** | Chosen. A majority that restarts at once leaves the roster unconfirmed. The cost is one command after such a restart. |

A flag for a lost disk was not needed: a process counts as lost exactly until it has recovered. The old flag was also cleared when a
peer showed an unconfirmed new log, which a rolled-back peer can do. Three details came from reasoning about races:

- Each recovering process would record a loss of its own, possibly after the confirmation. So the keys name the restarted
  processes, and all observers record the same ones.
- Every membership of a change is checked, because the new majority can finish the change and then be rolled back. New members start
  empty, so a change now waits until most of them have recovered.
- The witness of a clean stop stays. Its evidence is a running peer's memory, not the directory.

`up` restarts every scheduler each time, and confirms by itself if it runs every worker directory. The roster alone cannot show
that no other worker joined, since a rollback removes that entry. So `up` reads the roster each second and at its stop, and notes
such a worker in a file outside the schedulers' directories. It does not confirm for schedulers that someone else has restarted.

## Cloned workers

| Option | Verdict |
| --- | --- |
| One id, with the last start in its entry | Two clones that join through different schedulers write one entry, and the merge drops one. Not built. |
| **An id for each start, which replaces the ids that its disk records** | Chosen. Absence, decommissioning and confirmations work as before, on more entries. |

The id is saved before it is sent, and a directory evicts an id only after 32 later verified starts. So a crash between the disk's
write and the roster's, or a crash loop, leaves no entry behind.

The first version removed a predecessor with a high generation. It missed the commonest clone, a snapshot of a running worker: the
copy has the original's id and replaces it, whatever the original wrote later. So a start has a revision, which is saved and then
announced, at most every 5 s of writes and after the last write of a drain. Schedulers save the revisions once
a second, because 1,000 workers report 200 in that time. The cost is one rename and one sync of the
directory in each such interval, during which no SSD write starts. What remains is a copy made in the last
6 s before the original is killed or loses every scheduler. See [below](#an-original-with-unrecorded-writes-is-a-backup).

An independent tester (a model) found two false 200s in the first form of this. Schedulers saved a revision only at a disconnection, so a stop of
all nodes lost every report of that run. And a drain raised the revision at its start, so a copy made during the drain had the last one.

A scheduler used to restore the entry of any connected worker. For a replaced one, a delayed message of the dead process would then keep
deletions pending for good. Now the scheduler tells the worker, and only a higher revision restores the entry.

Each restart leaves a replaced entry. Dropping one is safe, since the worst result is a pending deletion, so the merge drops
them after 4,096 to 8,192 joins. The rule reads only the merged state, so all copies and the file agree.

A decommissioned start had the same problem. A paused scheduler read the removal from its peers, then an older state of the worker, and restored the entry;
the state that would undo that was lost with the connection (4 of 6 runs). A start's own decommissioning now sets the last generation of its join, which no state restores (0 of 6).
Workers without directories can share an id and a generation, so their removal is final only for the process that left.
A tester (a model) found the reverse: such a worker, decommissioned and left idle, was verified again after a scheduler's restart, got the generation of its replacement
and removed that entry, which gave a false 200. It now keeps its own generation, unless an operator is waiting for its removal.

## Open for snapshots: an original with unrecorded writes

A copy of the files is now recognized: see `bugs/copy-replaces-killed-original.md`. What follows holds for a snapshot of a volume or a machine.

Compare two runs. In the first, a directory is copied, its worker writes one more block and is killed, paused or cut off, and the copy starts.
In the second, a worker writes a block, a backup is taken that never runs, a power loss undoes the unsynced write, and the worker restarts.
Every message is the same in both, and so is every byte of the directory that starts and of the one that stays behind. Only the words
"original" and "copy" are exchanged. No protocol can wait for the first leftover without waiting for the second, which no node has heard of.
So it would have to wait after every unclean stop. The docs of 0.5.0 called such an original a backup. It is a known issue again, with an expected failure.

The unrecorded writes are also the lesser part. The leftover has all older blocks too, with or without those writes, so no handling of them makes a 200 cover it.

| Option | Effect and cost |
| --- | --- |
| A majority write for each SSD write | Not exact, although first thought so: the copy can still be made just before the write. It reduces 6 s to the writes in flight, for a round trip and a majority's syncs on each. |
| Bind the id to the machine or the inode | Not exact: a snapshot of the machine or volume keeps them. **Built later for the inode**, together with the last option, which then applies only to copies. |
| Bind the id to the device's number or serial, or to the boot | Not built. The number and the boot change when a crashed machine restarts or its volume is attached elsewhere, so those would need an operator. A serial would tell some snapshots apart, but not a cloned machine, and differs for each kind of device. No such device was available for a test. |
| A worker discards its unrecorded writes once it is cut off or restarts | Not exact: a killed original runs no code, and one that restarts gets the deletion anyway. |
| The 200 waits out a lease, at whose end a worker erases | Not exact: a killed or paused process erases nothing. An outage of the schedulers would erase the whole pool. |
| Encrypt writes, and save their key once a majority has recorded them | Not exact: the copy can be made just before the key is saved. |
| Replace only a start whose directory records a clean stop | Exact, except for backups. After every worker crash, all deletions get 202 until an operator declares that no other copy exists. With 1,000 workers that would be routine, and a script that declares it restores the false 200. |

## A worker that is on no roster

A never-verified worker cached in DRAM, and that gave a false 200. Once the schedulers that it reached have lost their disks or been rolled back,
every reachable node has the state of a run in which that worker never started. Its blocks are only in DRAM. A worker with an earlier start on the
roster is not affected, because deletions still wait for that start.

| Option | Effect and cost |
| --- | --- |
| Cache nothing until a majority has the worker or an earlier start on the roster | **Chosen.** Exact, and the cheapest. Workers that are added while no majority is reachable serve without hits, so a new fleet that starts then recomputes every prompt. Its blocks count as covered, so they leave with their last pin, and handoffs still work. |
| Cache nothing while unverified | Exact and simpler, but restarted workers lose their hits too. With two of three schedulers dead and all workers restarted, `deletion-log.md` measured a hit ratio of 43%. |
| Leave the roster unconfirmed after any scheduler's restart | Exact. Any start may be a rollback, so every crash of one scheduler would need `confirm-roster`. |

A worker learns the cluster's id only from a verification, so the saved id is the evidence, and no message was added. A normal start loses nothing,
because the first verification already dropped what was cached before it. A decommissioned directory has the id but no entry, so its last erasure saves a flag.

## Data of earlier releases

Processes of earlier releases can no longer connect, so only their stored bytes matter. Two cases cannot show whether a deletion covered them.

- A directory of 0.2.0 cannot know whether another one has a deletion. It was hidden until every name in its roster had joined, but that
  roster can be stale. It is now hidden until `confirm-roster`.
- A pool value of 0.3.0 has no salt and no time. 0.4.0 kept it unless a later release's scheduler had deleted a salt, and tagged
  issuers to tell. Now any salt's record erases it. That costs recomputation once, and removed the tags.

## The seeds

The simulated operator sent no deletion between a restore and the return of all workers, and an old worker disk destroyed the newer one.
Both rules hid exactly these bugs. Now deletions go on throughout, a replaced disk stays checked and can return, and a majority
can be rolled back to copies of different ages while every other node restarts.

After a restore, the checker also exempted every deletion since the backup from its main checks. It now exempts only those that
no listed scheduler's disk has kept.

That was not enough. Without the restart rule only 1 seed of 3,000 failed, because among other faults some node reveals the loss, or
some worker is absent anyway. So a fifth of the seeds now end with a rollback of the healed cluster. With `benchmarks/deletion/safeguards.py`'s build:

| Seeds 0..500 | False 200s |
| --- | --- |
| Without the restart rule | 22 |
| With one id for each directory | 6 |
| With both fixes | 0 |

A tenth of the seeds then copy running workers, let them write, wait 7 s and start a copy. Another tenth start a new or decommissioned
worker that reaches no node, and delete what it is given. The checker now reads DRAM too.

| Seeds 0..500, with one drive | False 200s |
| --- | --- |
| If a worker caches before it is on the roster | 20 |
| If only the decommissioned flag is missing | 12 |
| If writes raise no revision | 15 |
| With every safeguard | 0 |

## A removed directory

A worker whose directory was removed fails every write to its log, so it confirms nothing, and `status` advised starting it. It now
reports the failure, and `status` separates absent workers, disk errors and slow workers. Recreating the directory automatically was
rejected: if a volume was unmounted, the worker would write to the disk beneath it.

A revision was first saved by path, and created the id's file if that was missing. The same tester switched a symbolic link to an empty directory,
which thus got the id, replaced the real one at the next start, and gave a false 200. It is now a rename in the open directory.

## Detailed rules at 6cdf2c10

`kvfleet up` confirms the roster itself if it runs all schedulers and every worker directory of its state directory, and has seen no
other worker on the roster since the last confirmation without one. It records such a worker in the file `external-workers`, so keep
that file if you restore the state directory.

If a full volume keeps the schedulers from saving their logs, `up` reports that after 5 s and serves. Until there is space, deletions
get a 503 and stored blocks are misses. A start that must write `generated-config.toml` or `security.sha256` fails at once:
the first one in a directory or after an upgrade, one with a changed configuration, and every one with `--engine vllm`.
