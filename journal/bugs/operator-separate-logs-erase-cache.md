# Schedulers that listed only themselves erased every cache in a loop

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** Each created a log, and followers switched between them without end.

**Script.** `crashes-and-hangs/operator-separate-logs-erase-cache.py`. It exits 0 unchanged, also with `--control`.

**Cause.** A follower adopts any log that verifies it, and no scheduler knew that the follower lists others.

**Fix.** Followers send the length of their list. A scheduler whose own list is at most half as long creates no log for
them, does not verify one from outside its cluster, and refuses deletions with that cause. Two disjoint groups cannot
both be a majority of one list.

**Rejected.** Letting a follower keep its cluster while one of its schedulers is connected still erases everything when
the logs merge, and a silent connection would block the recovery from a real loss. Not built.

**Test.** `tests/http_api/deletion_log/`: `schedulers_that_list_only_themselves_create_no_logs_and_erase_no_block`.
Fails on release 0.3.0.

**Cost.** Stored blocks are misses until the list is corrected. The event loops of workers and gateways take one more
read lock in each iteration; not measured.
