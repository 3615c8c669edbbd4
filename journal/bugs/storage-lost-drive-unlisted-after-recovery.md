# A deletion got a 200 beside a lost drive after the loss of the schedulers' disks

**Found by** an independent tester (a model) in the area of storage. Script: `storage-lost-drive-unlisted-after-recovery.py`.

**Symptom.** `confirm-roster` succeeded and a deletion got a 200, while `status` showed a lost drive that held 120 of
its blocks.

**Cause.** A lost directory counted only through its roster entry, and a new roster had none.

**Fix.** A scheduler compares a worker's count of lost directories with the roster's other entries of that name. Each
one without an entry counts as an absent disk, and prevents the roster's confirmation. `--absent` saves a removed entry
for it. Adding a member entry instead was rejected: a directory that cannot be opened has no known id, so its return
would not replace that entry.

**Tests.** `a_new_roster_is_not_confirmed_beside_a_lost_drive`, and
`a_lost_drive_without_an_entry_keeps_deletions_pending_until_it_is_declared_absent` in the scheduler.

**Cost.** A worker that first starts with a directory that it cannot open keeps deletions pending, as one with a single
such directory did. For such a directory only names compare, so an older disk of the same name stands in for one that joined
after the backup to which the schedulers were restored.
