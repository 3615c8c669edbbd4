# A background stream whose save began just after its failure time had no timely outcome

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-late-save-misses-deadline.py`.

**Symptom.** With a slow store, 31 of 300 streams got their outcome 4 s after their deadline.

**Cause.** Any save that began after the failure time counted as one after a pause or a late attachment, and its reader waited up to 10 s.

**Fix.** It counts as a pause only 250 ms after that time, and as a late attachment only if this gateway took the response after it.

**Test.** `a_save_is_awaited_beyond_the_deadline_only_after_a_pause_or_a_late_attachment` checks the computation. The window is about 1.5 ms wide, so no test of a process hits it reliably.

**Cost.** After a shorter pause across the deadline, a stream can get `store_failed` instead of a late answer. A resumption returns the answer.
