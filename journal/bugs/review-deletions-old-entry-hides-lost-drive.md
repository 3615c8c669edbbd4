# The entry of an erased drive hid a lost drive from the roster

**Found by** an independent tester (a model) in the area of deletions. Script: `review-deletions-old-entry-hides-lost-drive.py`.

**Symptom.** After a restore of the schedulers, `confirm-roster` succeeded and a deletion got a 200, while a lost drive held
120 of its blocks.

**Cause.** Any roster entry with the worker's name stood for a lost directory, also that of a drive declared absent earlier.

**Fix.** A worker reports the id of every lost directory that it had opened. Only the entry with that id, or a member, which
keeps deletions pending, stands for it. `--absent` saves a removed entry with that id.

**Tests.** `the_entry_of_an_erased_drive_does_not_stand_for_another_lost_drive`.

**Cost.** Names still compare for a directory that could not be opened. After a restore to a time before `--absent`, the
command must be repeated.
