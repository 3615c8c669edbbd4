# A scheduler that returns with its old log after a recovery makes workers erase their blocks (intended)

**Found by.** An independent tester (a model), testing the operator's tools. It was a lead without a script.

**Symptom.** Start three schedulers on empty directories, run `confirm-roster` and cache four documents. Then start a scheduler on a
directory from before. 0 of 4 documents hit, and deletions got a 202 until a second `confirm-roster`, then a 200. The same happened
whether the scheduler was a member or had been replaced under another name. The members did not change.

**Why it stays.** `confirm-roster` declares that no other node has data, and the old log disproves that. It has accepted deletions, and
its roster can name workers with blocks, so ignoring it could give a 200 for blocks that are still on a disk. The merged log gets a new cluster id, because
no worker is known to be current under both. That costs hits once, and gives no wrong answer.

**Change.** The recovery procedure now says to erase the disks of replaced schedulers, and what follows if one returns.

**Cost.** None.
