# Opening a background response's stream restarted its prefill

Found by an independent tester (a model) of stored and background responses. Script: `responses-reader-restarts-prefill`.

A stream that was opened before the first token had up to 128,941 tokens computed for a prompt of 90,029, and failed a response with
a tight deadline.

**Cause.** A reader always attached, and a worker aborts an attempt that is attached to before it decodes.

**Fix.** A reader first probes for the lease. A worker does not report an attempt that has a gateway and no token, so the reader waits. It
also waits while there is no lease, where it got `stream_lost` after 2 s. The script now has 90,029 tokens computed.

**Test.** `tests/python/test_background_recovery.py`: `test_a_reader_does_not_restart_the_prefill`.

**Cost.** A resumption takes one more search of the workers. A waiting reader can get its first token up to about a second late. Workers of
0.5.0 ignore the new field of the query, and behave as before.
