# A deletion got a 200 without an original that SIGTERM had stopped

**Found by** an independent tester (a model) in the area of storage. Script: `storage-drain-timeout-original-is-backup.py`.

**Symptom.** A directory was copied during a drain that then reached its timeout. A worker started on the copy, and a
deletion got a 200 while the original had about 2,970 of its blocks.

**Cause.** The final revision waited until no write ran, but the drain began writes until the exit, which did not wait
for that revision.

**Fix.** No write begins after `worker.drain_timeout`. From then on a revision follows each finished write at once, and
the exit waits up to 2 s longer for the writes and that revision. A drain makes its writes smaller if one
has taken over 0.5 s. The bound keeps the promise that a node exits within 4
s of its drain's end. A write that takes longer and then lands is not recorded, as in a crash.

**Tests.** `a_drain_that_times_out_ends_its_writes_and_saves_a_revision_after_them`.

**Cost.** A drain writes for 0.5 s less, and a slow disk delays the exit by up to 2 s.
