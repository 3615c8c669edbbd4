# SIGTERM on a warm worker was followed by a scrub

**Found by** an independent tester (a model) in the area of storage. Script: `storage-sigterm-needs-scrub.py`.

**Symptom.** A worker with more unwritten blocks than its drain could write exited without the marker of a clean stop.
Deletions were pending during the next start's scrub.

**Cause.** The drain began writes until the exit, so two were always unfinished.

**Fix.** That of `storage-drain-timeout-original-is-backup.md`.

**Tests.** The test of that bug, which also requires a consistent disk.

**Cost.** None besides that bug's.
