# An elastic worker resumed the role of a drive that had been lost

**Found by** an independent tester (a model) in the area of the core. Script: `core-stale-drive-restores-old-role.py`.

**Symptom.** The only prefill worker restarted as a decode worker.

**Cause.** The first directory with a role file decided, and a lost drive misses changes.

**Fix.** The file with the latest modification time decides.

**Tests.** `the_role_is_the_latest_in_any_order_of_the_directories`.

**Cost.** None.
