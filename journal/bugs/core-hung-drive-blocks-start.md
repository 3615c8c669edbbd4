# A worker with one hung drive never started

**Found by** an independent tester (a model) in the area of the core. Script: `core-hung-drive-blocks-start.py`.

**Symptom.** After 50 s it had no admin port and no log line.

**Cause.** The clock, the role and the first second of a scrub were read on the main thread, without a timeout.

**Fix.** They are read on other threads. A directory that does not answer within 30 s is not opened, and one that hangs
in the scrub is lost.

**Tests.** `a_hung_directory_is_left_out`. The scrub's timeout has no test.

**Cost.** None.
