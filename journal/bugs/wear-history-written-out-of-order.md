# Two threads could write the wear file at once

**Found by** reading the code (a model).

**Symptom.** An older history could replace a newer one, so a restarted worker spent part of its budget again.

**Cause.** A drive has two writes in flight, each on its own thread, and each may save a history.

**Fix.** The file has a lock, and ignores a history that is older than the last one written.

**Tests.** `writes_that_end_out_of_order_keep_the_latest_history`.

**Cost.** None.
