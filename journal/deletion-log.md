# A durable deletion log without a leader

## Problem

Release 0.2.0 rebuilt the deletions and the roster from whichever workers connected, so a part of the fleet
could take itself for the whole: it answered 200 and later served the document. No record was ever dropped.
`deletion.md` has what stays from that design: owners, epochs in keys, and erasure.

## Options

| Option | Verdict |
| --- | --- |
| A Raft library | A vote on an old or empty disk breaks Raft, so the rule for such disks would be a second protocol around it. So would a changed number of schedulers under `up`, and a lost majority. It buys a total order that nothing needs. Not built. |
| Timestamped records, with a closed timestamp as the position | A scalar position, but a record that misses its majority can still spread after its time is closed, and nodes then disagree for good. Not built. |
| **Sets that merge by union, read and written on majorities** | Chosen. Deletions commute, so this is a multi-writer quorum register (Attiya, Bar-Noy and Dolev). There is no election and no rollback, and any scheduler accepts a deletion. |

The price of the choice is that a position is a vector, with one count for each scheduler process that has
accepted a deletion: about 30 bytes for each such restart, never dropped.

## One primitive

A scheduler starts a **round**. A peer answers once it has saved all that the scheduler had at the start, and
has sent all that it has itself. A round is complete when a recovered majority has answered. It is therefore a
quorum write of what the scheduler knew, and a quorum read of every write that completed before it began.

| Operation | Rounds |
| --- | --- |
| Deletion | One to find a scheduler with a majority, then one with the record. 200 also needs every member's answer to the second. |
| Verifying a worker | One that begins after the worker connected, then one with the worker on the roster |
| Recovery | One that every member and every listed scheduler answers |
| Changing the members | Two on both the old and the new members |

## Safety

**Old and empty scheduler disks.** An accepted record was saved by a majority. A read's recovered majority shares
a member with it. If that member has not restarted, it has the record. If it has, it has since merged the logs of
*all* members, and a minority of bad disks leaves one that has it. Merging only enough others to overlap every
majority is the same rule for three members, but is wrong for five: with the record on A, B and C, and old disks
on A and B, A could merge B, D and E. An answer belongs to a connection, and a new connection restarts the open
round, so the answer of a process that has lost its disk since is never combined with its successor's.

**A recovered log can be stale.** A scheduler on the small side of a partition is recovered and lacks the newest
deletions. So a worker is verified by a round that starts after it connected, never by the scheduler's state.

**The roster.** A worker writes nothing to its disk before it is verified, and by then a majority has it on the
roster. One that only caches in DRAM is on the roster of each scheduler that it has reached, and a 200 has read
all of those. Each verification raises the entry's generation, and a decommissioned worker removes only the
generation that it was told, so a delayed removal cannot undo a later join. A scheduler restores the entry of a
connected worker, and did so when a peer relayed the removal before the worker's own message came, which left the worker
on the roster for good. Removing whatever the scheduler had restored was rejected, because a later join could have
that same generation. So joins take multiples of 64, restorations the values between, and a removal covers its own 64.

**Membership.** Members are names, because `up` changes addresses and an empty disk has no id. The log holds a
set of memberships, and a round needs a majority of each. A scheduler adds one when all listed schedulers report
the same list. Its first round announces it to the old majority and reads their records, its second writes those to
the new majority, and then the old membership is dropped. Two concurrent changes meet in the old majority, so one
sees the other and includes it. An old disk may hold an old, smaller membership, which is why recovery also needs
every scheduler of the configured list.

**`up` with fewer schedulers.** The absent members cannot answer, so `up` merges their files before it starts
anything. It holds the directory's lock, so that is a read of all members. With more schedulers it is an ordinary change.

**Truncation.** Only accepted records are dropped, after `pool.max_idle_age` of running time, so no wall clock
is involved. A worker whose log ends before the start erases everything, and saves its new position only after
that. A salt's epoch returns to 0 when its records go, which is safe because no verified worker still has a
covered block, and costs a reused salt one miss. Doing the same to a tenant would empty its whole cache a day
after a deletion, so a truncated issuer keeps one digest for each tenant that it deleted.

**Released directories.** (`roster.md` has the later design of this part and the next.) Their records keep their issuers and indices, so copies deduplicate and the epochs, and
with them the keys, stay the same. A scheduler pulls them before it verifies the worker. Their rosters have only
names, so those entries are keyed by name until a converted directory, or a worker without one, joins under that name.
At first any directory removed the entry, so an empty one let a 200 skip the old disk. The removal has a generation above
any in such a roster, because the directories that list the name may join later.

**Lost logs.** Workers receive only accepted records. So a worker that has a record which a fresh read lacks
proves that a majority of disks went back in time, and one with another cluster id that all were lost. The first
gives its records back, the second erases its blocks, and both make every deletion a 202 until an operator
confirms the roster. If all logs are lost and only new workers have joined, nothing can tell.

## What the seeds found

`simulate --deletion-seeds` costs 36 ms a seed in the dev profile. Its checker knows only documents and answers.

| Seeds | Cause | Change |
| --- | --- | --- |
| 3 of 6,000 | Unverified blocks stayed readable while pinned, to spare running handoffs. An SSD write's pin exposed a deleted block. | They take no new pin at all. |
| 2 of 6,000 | A gateway learned the cluster's id before the only scheduler had saved it. After a crash that looked like a lost log. | Without a verification, it gets the id only with an accepted record. |
| 5 of 10,000 | A new probe of the SSD's rate pinned a deleted block at start, and the verification then revealed it. | Covered extents stay hidden, and probes skip them. |
| 4 of 10,000 | Every log was lost while a worker that had never been verified held a deleted document in DRAM. | None is possible: no node knows the deletion, and the worker has no cluster id. The checker exempts exactly those documents. |

Seeds 200000..210000 then passed: 240,923 faults, 121,546 answers of 200 and 118,132 of 202.

Reading the code found one more. A verification compared the worker's *latest* version with the read, but another
scheduler can send it a newer record meanwhile, which looked like a lost log (also seed 3143).

`benchmarks/deletion/safeguards.py` removes 20 safeguards in turn, and 17 fail a seed. No seed in 10,000 reaches the
other three, so scripted orders of messages fail for them: recovery needs the listed schedulers, a new connection
restarts the round, and a join raises the generation.

## Measurements

Real processes in the dev profile on a shared machine, one run each, with `benchmarks/deletion/load.py`.

| Run | Good | Hit ratio | Deletions |
| --- | --- | --- | --- |
| 8+12, load 1.0, 100 deletions/s, 13 retention periods of 20 s | 100% of 10,794 | 69.03% | 26,974 of 200 and 8 of 202, p99 0.76 s |
| The same with 0.1 deletions/s | 100% | 69.11% | p99 0.42 s |
| 4+6, load 0.8 | 100% of 2,136 | 69.75% | 200 |
| One scheduler dead | 100% | 69.92% | 202 |
| Two dead | 100% | 69.78% | 503 |
| Two dead, and all workers restart within 47 s | 80.85%, none failed | 43.43% | 503 |

The last row is the price of the design: without a majority, a restarted fleet starts from empty DRAM.

At 100 deletions/s the log files stayed between 40 and 145 kB, and a new worker joined in 0.04 to 0.10 s. That run
also showed a decommission waiting until the deletions stopped, because it wanted a moment without an erasure round.

A million records take 57 MB of memory and 19 MB of disk on each node. A worker restarts with them in 1 to 2 s, and
fetches them in 3 s; an empty scheduler takes 6 s. Followers that were behind first got one batch for each push, which
left a fresh worker unconfirmed for over 10 s. Holding only a position on workers was considered and rejected: a
worker must judge copies that arrive from stale peers, so it needs every retained epoch.

Resident memory rises for some minutes before it levels off, so a separate run sent 744,000 deletions in 7 minutes
with a retention of 3 s. Over the last 338,000, the three schedulers grew by 0.1 to 1.1 MB, to at most 21 MB, and the
gateway and the workers by under 0.5 MB. Release 0.2.0 would have added 23 MB on each node.

## Detailed rules at 6cdf2c10

| Event | Effect |
| --- | --- |
| A minority of the schedulers is down | Deletions get a 202. A scheduler that restarts meanwhile counts as down too, as explained below. |
| A majority is down | Deletions get a 503. Running workers keep their hits. The scope of a deletion that was in flight is served without the cache for up to 2 s, and may be deleted when the majority returns. |
| The log is new, or a majority of the schedulers restarts at once | Deletions are enforced, but get a 202 until the roster is confirmed. Serving and hits do not wait for that. |
| A scheduler lists at most half as many schedulers as a new worker or gateway | The others could keep a second log, so it creates none, does not verify that node, and refuses deletions. |
| A scheduler restarts | Its disk may be old or empty, so it counts toward a majority only once it has merged the logs of all other schedulers. After SIGTERM, its last write names a running scheduler that can confirm that the disk is current. If that one has not restarted since, a majority with it is enough. |
| A worker starts, or reconnects after losing every scheduler | Its stored blocks are misses, and it writes nothing to its disk, until a majority has **verified** its copy of the log. That normally takes milliseconds. Without a majority it joins after 0.5 s, and caches in DRAM if it is on the roster. |
| A worker has missed a deletion that the log has dropped, or its disk is from another cluster | It erases all of its blocks. |
| A running node's log file is damaged | The node rewrites it from memory: at the next write if the file's length has changed, and otherwise at the next compaction. If the node restarts first, the file counts as an old one. |
| A majority of the schedulers' disks is lost or rolled back | Deletions may be lost, and new ones stay pending. See the recovery procedure. |

The log drops a deletion's record once the schedulers have run for another `pool.max_idle_age`, or up to a sixteenth longer.
Until then the record takes about 70 bytes of memory on every node. On a node with a data directory it takes another 20 to 40
bytes, both on disk and in memory. If a deleted salt is used again, its new blocks are lost when the record is dropped.
The tenant's later pool values with an unknown salt, such as those of SGLang, can be lost then too.
A few dozen bytes stay for ever for each worker that has left, each scheduler process, and each whole tenant that such a process deleted.
The schedulers also keep an entry for each of the last 8,192 restarts of workers, at most.

The deletion log moves to the new list once all listed schedulers run and have that list.
A majority of the old list must also be running with the new list. The same steps add or remove a scheduler.
No scheduler is removed while two listed addresses lead to the same one, as they can with stale DNS records.
If stale records have exchanged schedulers' addresses, nodes restore the list's order within twice the time for which the records were stale.

These seeds store most documents directly on workers and run about 80 requests, so each takes only about 60 ms. They restart the
whole cluster in any order, partition it, change the list of schedulers, tear SSD writes, fill workers' volumes, and give old or
empty disks to a minority of the schedulers. Workers start on empty disks, on clones of stopped and running workers, and on disks that those have replaced.
In two seeds of five they have several drives, which fail, leave, return, change their order and move between workers. The seeds also
roll back the disks of a majority or of all schedulers, or lose them all, and keep deleting during
the recovery procedure. A seed passes if all of these hold:

- From a 200 on, no covered block is on a disk other than a backup, attached or not, or in DRAM without a running request, and no later request hits one.
- No worker that has restarted or rejoined since a 200 or 202 serves a covered document.
- No log reports a loss unless most disks were lost or rolled back, and no answer has an unconfirmed roster unless a majority has restarted.
- The healed cluster completes a new deletion.
- After that, a repeated prompt of every tenant and salt hits through every gateway, whether that has restarted or not.

After a restore, a deletion that no scheduler has kept must hold on each worker whose disk has its record, and return from there to
the schedulers. Only one that no disk records is exempt.
