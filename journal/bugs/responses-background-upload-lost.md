# A background upload was lost with its gateway, or with one failed write

Found by an independent tester (a model) of stored and background responses. Script: `responses-background-upload-lost`.

With `max_output_tokens: 0`, a kill or a reset connection during the save left the response `in_progress` until its deadline.

**Cause.** An upload ends at the gateway, which releases its lease. The worker's offers were the only repetition of a failed save.

**Fix.** The task repeats its save for up to an hour, and so do its restart claims. That also keeps a finished answer through an outage
that outlasts the worker's 60 s. After a kill, another gateway restarts the upload. The script's cases end after 0.6 and 5.2 s.

**Test.** `tests/python/test_background_recovery.py`: `test_an_upload_outlasts_a_failure_of_the_store`. The restart has the tests of
[the response without a lease](suspects-background-response-has-no-outcome.md). No outage of over 60 s was run.

**Cost.** During an outage, finished answers keep their tokens and their request permits, and delay a drain.
