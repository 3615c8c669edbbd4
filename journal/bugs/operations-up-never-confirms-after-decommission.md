# `up` never confirmed the roster beside a decommissioned directory

**Found by** an independent tester (a model) in the area of operations. Script: `operations-up-never-confirms-after-decommission.py`.

**Symptom.** Every later start without that worker gave 202 with `is_roster_unconfirmed`.

**Cause.** The erased directory keeps its empty slot files, and so counted as a worker that did not run.

**Fix.** `up` skips a directory whose log says that it is decommissioned, unless the roster still has it.

**Tests.** `up_confirms_the_roster_beside_a_decommissioned_directory`.

**Cost.** None.
