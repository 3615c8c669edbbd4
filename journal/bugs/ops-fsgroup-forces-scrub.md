# A `chown` made each orderly restart scrub the SSD tier

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `ops-fsgroup-forces-scrub.py`.

**Symptom.** Stop a worker with SIGTERM, and run `chown -R` on its directory, as Kubernetes does for `fsGroup`. The next start read the whole tier.

**Cause.** The marker of an orderly stop had a digest of the files' change times.

**Fix.** It has their birth and modification times instead, which still reveal a copy and a write.

**Test.** `only_a_closed_and_unchanged_disk_confirms_a_deletion_without_a_scrub`.

**Cost.** A backup of a stopped worker that is restored over the same files, with their times, is no longer scrubbed. That is wrong only
if the worker started and overwrote a slot while the backup read the file.
